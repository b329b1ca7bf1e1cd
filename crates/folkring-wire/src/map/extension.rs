//! The fields of the cluster map whose stored layout has a version.
//!
//! Maps are encoded positionally inside hashed log entries, so a stored map can never be encoded again. A map of
//! storage format 2 ends with the boolean `is_growth_pending`, whose byte is also a valid enum variant index. Later
//! layouts are further variants of that enum, and so every stored map decodes unchanged.

use std::borrow::Cow;

use folkring_book::Revision;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::revocation::RevocationVersions;
use crate::version::{ClusterVersion, Finalization};

/// A map of storage format 2 has the default value of every field but `is_growth_pending`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapExtension {
    /// Machines were added, and the controller has not yet raised the role counts.
    pub is_growth_pending: bool,
    pub revocation_versions: RevocationVersions,
    pub time_rewinds: super::TimeRewinds,
    pub layout: super::Layout,
    /// Stored after the fields of format 3.
    #[serde(skip)]
    pub time_floors: super::TimeFloors,
    /// This field and the following ones are in `Format5Fields`.
    #[serde(skip)]
    pub time_jump: Option<super::TimeJump>,
    #[serde(skip)]
    pub wide: super::WideLayout,
    /// The version of the last map that changed `controls`; see [`super::ClusterMap::get_admission_version`].
    #[serde(skip)]
    pub admission_version: u64,
    /// False until every entry of storage format 4 or earlier is stable. The replicas of those formats applied unstable ones.
    #[serde(skip)]
    pub has_stable_prefix: bool,
    /// A recent load above the plan, for which every role but storage is sized.
    #[serde(skip)]
    pub surge_load: Option<super::Load>,
    /// For each recovery of the log that may have dropped a transaction: its cut, and the start revision of its generation.
    #[serde(skip)]
    pub recovery_cuts: Vec<(Revision, Revision)>,
    /// Nothing more becomes durable or stable in this generation, because a leader recovers the log without a lost body.
    #[serde(skip)]
    pub is_log_sealed: bool,
    #[serde(skip)]
    pub controls: super::Controls,
    #[serde(skip)]
    pub control_command_ids: super::controls::CommandIds,
    #[serde(skip)]
    pub cluster_version: ClusterVersion,
    #[serde(skip)]
    pub finalization: Option<Finalization>,
    /// Rises with each restore that keeps the keys; see [`super::ClusterMap::get_token_version`].
    #[serde(skip)]
    pub credential_generation: u32,
}

/// Defines the struct that stores the listed fields of [`MapExtension`], in their order.
macro_rules! define_stored_fields {
    ($name:ident { $($field:ident: $type:ty,)* }) => {
        #[derive(Default, PartialEq, Serialize, Deserialize)]
        struct $name<'a> {
            $($field: Cow<'a, $type>,)*
        }

        impl<'a> $name<'a> {
            fn borrow_from(extension: &'a MapExtension) -> Self {
                Self { $($field: Cow::Borrowed(&extension.$field),)* }
            }

            fn move_into(self, extension: &mut MapExtension) {
                $(extension.$field = self.$field.into_owned();)*
            }
        }
    };
}

define_stored_fields!(Format5Fields {
    time_jump: Option<super::TimeJump>,
    wide: super::WideLayout,
    admission_version: u64,
    has_stable_prefix: bool,
    surge_load: Option<super::Load>,
    recovery_cuts: Vec<(Revision, Revision)>,
    is_log_sealed: bool,
    controls: super::Controls,
    control_command_ids: super::controls::CommandIds,
    cluster_version: ClusterVersion,
    finalization: Option<Finalization>,
    credential_generation: u32,
});

/// To change a released layout, freeze its variant's type and append another variant.
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a value exists only while one map is encoded or decoded")]
enum StoredExtension<'a> {
    Format2,
    Format2WithPendingGrowth,
    Format3(Cow<'a, MapExtension>),
    Format4(Cow<'a, MapExtension>, Cow<'a, super::TimeFloors>),
    Format5(Cow<'a, MapExtension>, Cow<'a, super::TimeFloors>, Format5Fields<'a>),
}

pub(super) fn serialize<S: Serializer>(extension: &MapExtension, serializer: S) -> Result<S::Ok, S::Error> {
    let (base, time_floors) = (Cow::Borrowed(extension), Cow::Borrowed(&extension.time_floors));
    let stored = match Format5Fields::borrow_from(extension) {
        fields if fields != Format5Fields::default() => StoredExtension::Format5(base, time_floors, fields),
        _ if time_floors.iter().len() > 0 => StoredExtension::Format4(base, time_floors),
        _ => StoredExtension::Format3(base),
    };
    stored.serialize(serializer)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<MapExtension, D::Error> {
    let mut extension = MapExtension::default();
    match StoredExtension::deserialize(deserializer)? {
        StoredExtension::Format2 => {}
        StoredExtension::Format2WithPendingGrowth => extension.is_growth_pending = true,
        StoredExtension::Format3(stored) => extension = stored.into_owned(),
        StoredExtension::Format4(stored, time_floors) => {
            extension = MapExtension { time_floors: time_floors.into_owned(), ..stored.into_owned() }
        }
        StoredExtension::Format5(stored, time_floors, fields) => {
            extension = MapExtension { time_floors: time_floors.into_owned(), ..stored.into_owned() };
            fields.move_into(&mut extension);
        }
    }
    Ok(extension)
}

#[cfg(test)]
mod tests {
    use crate::ClusterMap;
    use crate::codec::{decode_value, encode_value};

    #[test]
    fn decodes_maps_of_format_2_and_the_value_after_them() {
        let mut expected = ClusterMap { version: 7, ..ClusterMap::default() };
        let encoded = encode_value(&expected);
        let common_length = encoded.len() - 1 - encode_value(&expected.extension).len();
        for is_growth_pending in [false, true] {
            expected.extension.is_growth_pending = is_growth_pending;
            let stored = [&encoded[..common_length], &encode_value(&(is_growth_pending, 300_u64))].concat();
            assert_eq!(decode_value::<(ClusterMap, u64)>(&stored), (expected.clone(), 300));
            assert_eq!(decode_value::<ClusterMap>(&encode_value(&expected)), expected);
        }
    }

    #[test]
    fn keeps_the_fields_of_format_5() {
        let mut expected = ClusterMap::default();
        expected.extension.wide.plan.stripe_count = Some(4);
        expected.extension.wide.write_gateways_follow_log = false;
        (expected.extension.admission_version, expected.extension.has_stable_prefix) = (9, true);
        assert_eq!(decode_value::<ClusterMap>(&encode_value(&expected)), expected);
    }
}
