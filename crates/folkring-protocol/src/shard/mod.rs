use crate::status::RoleStatus;
use crate::{Context, Message, NodeId, RoleMachine};
pub struct Shard;
impl RoleMachine for Shard {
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
impl Shard {
    pub fn open(_: &mut Context, _: &crate::NodeConfig, _: crate::ShardId) -> folkring_storage::Result<Self> {
        todo!()
    }
}
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub enum ShardMessage {}
