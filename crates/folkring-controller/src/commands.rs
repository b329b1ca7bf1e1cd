//! Operator commands. Each only records an intent in the map; the controller then carries it out.

use folkring_book::{SLOT_COUNT, Slot, UnixMillis};
use folkring_topology::{MAX_MACHINE_COUNT, MIN_VOTER_COUNT, add_node, assign_links, check_plan};
use folkring_wire::admin::AdminCommand;
use folkring_wire::map::{MachineAddress, MachineSpec, REPLICA_COUNT, Retirement};
use folkring_wire::{ClusterMap, MachineId, Role, ShardId};

const MAX_NAME_BYTES: usize = 255;

/// Leaves `map` unchanged if it returns an error.
pub fn execute_command(map: &mut ClusterMap, command: AdminCommand, now: UnixMillis) -> Result<(), String> {
    let mut next = map.clone();
    crate::migration::migrate_map(&mut next);
    match command {
        AdminCommand::RevokeToken { token_id, expires_at } => {
            check_name("token_id", &token_id)?;
            next.revoke_token(token_id, expires_at, now)?;
        }
        AdminCommand::RevokeSubject { subject, issued_before } => {
            check_name("subject", &subject)?;
            next.revoke_subject_by_time(subject, issued_before)?;
        }
        AdminCommand::RevokeIssuedTokens { subject, max_revocation_version } => {
            check_name("subject", &subject)?;
            next.revoke_subject_by_version(subject, max_revocation_version)?;
        }
        AdminCommand::AddMachines { addresses, core_counts } => {
            add_machines(&mut next, addresses, &core_counts)?
        }
        AdminCommand::DrainMachine { machine_id } => {
            retire_machine(&mut next, machine_id, Retirement::Drain)?
        }
        AdminCommand::RemoveMachine { machine_id } => {
            retire_machine(&mut next, machine_id, Retirement::Remove)?
        }
        AdminCommand::ResumeMachine { machine_id } => {
            check_machine_id(map, machine_id)?;
            next.retired_machines.remove(&machine_id);
        }
        AdminCommand::MoveSlots { first_slot, last_slot, shard_id } => {
            move_slots(&mut next, first_slot, last_slot, shard_id)?
        }
        AdminCommand::ChangeControls(command) => next.change_controls(command)?,
        AdminCommand::SetLayout(change) => {
            change.apply_to(&mut next);
            check_plan(&next).map_err(|error| error.to_string())?;
            if next.layout().plan != map.layout().plan {
                (next.extension.is_growth_pending, next.extension.surge_load) = (true, None);
            }
        }
        // The leader has checked the machines' builds.
        AdminCommand::FinalizeUpgrade { version } => crate::upgrade::start_finalization(&mut next, version),
        // The leader removes the jump before it executes commands.
        AdminCommand::ConfirmTime => {}
    }
    *map = next;
    Ok(())
}

fn check_name(field_name: &str, value: &str) -> Result<(), String> {
    match value.len() {
        1..=MAX_NAME_BYTES => Ok(()),
        length => Err(format!("{field_name} has {length} bytes, outside the range 1 to {MAX_NAME_BYTES}")),
    }
}

fn check_machine_id(map: &ClusterMap, machine_id: MachineId) -> Result<(), String> {
    if !map.machines.contains_key(&machine_id) {
        return Err(format!("machine_id {machine_id} is not in the cluster"));
    }
    Ok(())
}

fn add_machines(
    map: &mut ClusterMap,
    addresses: Vec<MachineAddress>,
    core_counts: &[u16],
) -> Result<(), String> {
    for (index, address) in addresses.into_iter().enumerate() {
        check_name("host", &address.host)?;
        let MachineAddress { host, base_port, .. } = &address;
        let mut known_addresses = map.machines.iter().map(|(id, machine)| (id, &machine.address));
        match known_addresses.find(|(_, known)| (&known.host, &known.base_port) == (host, base_port)) {
            Some((machine_id, _)) if map.retired_machines.get(machine_id) == Some(&Retirement::Remove) => {
                return Err(format!(
                    "host {host} with base_port {base_port} is being removed as machine_id {machine_id}; wait until \
                     `folkring cluster status` no longer lists it, or keep it with `folkring cluster resume-machine {machine_id}`"
                ));
            }
            Some((_, known)) if *known == address => continue,
            Some(_) => {
                return Err(format!(
                    "host {host} with base_port {base_port} is already in the cluster with another client_port or failure_domain"
                ));
            }
            None if map.machines.len() >= MAX_MACHINE_COUNT => {
                return Err(format!("a cluster has at most {MAX_MACHINE_COUNT} machines"));
            }
            None => {}
        }
        let last_id = map.machines.keys().next_back().max(map.retired_machines.keys().next_back());
        let machine_id = MachineId(last_id.map_or(0, |last_id| last_id.0 + 1));
        let zone = select_zone(map, &address.failure_domain);
        map.machines.insert(machine_id, MachineSpec { address, zone });
        map.set_core_count(machine_id, core_counts.get(index).copied().unwrap_or(1));
        add_node(map, machine_id, Role::Gateway);
        map.extension.is_growth_pending = true;
    }
    assign_links(map);
    Ok(())
}

/// The smallest of the zones that hold `failure_domain`, or of all zones if none does.
fn select_zone(map: &ClusterMap, failure_domain: &str) -> u8 {
    let compute_cost = |&zone: &u8| {
        let machines = map.machines.values().filter(|machine| machine.zone == zone);
        let holds_domain = machines.clone().any(|machine| machine.address.failure_domain == failure_domain);
        (failure_domain.is_empty() || !holds_domain, machines.count())
    };
    (0..REPLICA_COUNT as u8).min_by_key(compute_cost).unwrap_or(0)
}

fn retire_machine(map: &mut ClusterMap, machine_id: MachineId, retirement: Retirement) -> Result<(), String> {
    if map.retired_machines.insert(machine_id, retirement) == Some(retirement) {
        return Ok(());
    }
    check_machine_id(map, machine_id)?;
    let remaining_count = map.list_machines_in_service().count();
    if remaining_count < MIN_VOTER_COUNT {
        return Err(format!(
            "without machine_id {machine_id}, {remaining_count} machines would remain for {MIN_VOTER_COUNT} sequencers; add a machine first"
        ));
    }
    Ok(())
}

fn move_slots(
    map: &mut ClusterMap,
    first_slot: Slot,
    last_slot: Slot,
    shard_id: ShardId,
) -> Result<(), String> {
    if first_slot > last_slot || last_slot.index() >= SLOT_COUNT {
        return Err(format!(
            "first_slot {first_slot} to last_slot {last_slot} is not a range within 0 to {}",
            SLOT_COUNT - 1
        ));
    }
    if shard_id.index() >= map.shards.len() {
        return Err(format!("shard_id {shard_id} is outside the range 0 to {}", map.shards.len() - 1));
    }
    for slot in (first_slot.0..=last_slot.0).map(Slot) {
        if map.get_slot_owner(slot) == shard_id {
            map.slot_moves.remove(&slot);
        } else {
            map.slot_moves.insert(slot, shard_id);
        }
    }
    Ok(())
}
