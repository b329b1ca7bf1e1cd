use crate::status::RoleStatus;
use crate::{Context, Message, NodeId, RoleMachine};
pub struct Relay;
impl RoleMachine for Relay {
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
impl Relay {
    pub fn new(_: &Context) -> Self {
        Self
    }
}
