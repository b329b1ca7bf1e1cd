use crate::status::RoleStatus;
use crate::{Context, Message, NodeId, RoleMachine};
pub struct Gateway;
impl RoleMachine for Gateway {
    fn handle_message(&mut self, _: &mut Context, _: NodeId, _: Message) {
        todo!()
    }
    fn poll(&mut self, _: &mut Context) {
        todo!()
    }
    fn get_status(&self, _: &Context) -> RoleStatus {
        todo!()
    }
    fn get_health_recipient(&self, _: &Context) -> Option<NodeId> {
        todo!()
    }
}
impl Gateway {
    pub fn new(_: &Context) -> Self {
        Self
    }
}
mod request;
pub use self::request::{GatewayOutput, PreparedWrite, ReadError, ReadRequest, ReadResponse};
impl Gateway {
    pub fn submit_write(&mut self, _context: &mut Context, _ticket: u64, _write: PreparedWrite) {
        todo!()
    }
    pub fn submit_read(&mut self, _context: &mut Context, _ticket: u64, _request: ReadRequest) {
        todo!()
    }
    /// Call it after each poll.
    pub fn drain_outputs(&mut self) -> std::vec::Drain<'_, GatewayOutput> {
        todo!()
    }
    pub fn is_ready(&self, _context: &Context) -> bool {
        todo!()
    }
}
