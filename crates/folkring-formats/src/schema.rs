//! The layout of every type that a server encodes with serde.
//!
//! It is parsed from the sources, so that no private type and no new crate can be missing from it. A frozen version keeps each
//! of its types. An enum may gain variants at its end if each has a `Since` of a later version. A new tuple must begin with `since`.

mod parsing;

use std::collections::BTreeSet;

use folkring_wire::version::ClusterVersion;

use self::parsing::parse_workspace;
use crate::golden::Golden;

const FILE_NAME: &str = "schema.txt";
const INDENT: &str = "    ";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Definition {
    /// The kind, the name and the serde attributes, such as `enum Control`. Neither the crate nor the module matters.
    header: String,
    /// One for each field or variant, in order.
    members: Vec<String>,
}

impl Definition {
    fn name(&self) -> &str {
        list_words(&self.header).nth(1).expect("a header has a kind and a name")
    }

    /// The variants that follow those of `frozen`, if this definition has no other change.
    fn find_appended_variants(&self, frozen: &Self) -> Option<&[String]> {
        let appended =
            self.members.strip_prefix(frozen.members.as_slice()).filter(|_| self.header == frozen.header)?;
        (appended.is_empty() || self.header.starts_with("enum ")).then_some(appended)
    }
}

fn list_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
        .filter(|word| !word.is_empty())
}

fn format_schema(definitions: &[Definition]) -> String {
    let format_definition = |Definition { header, members }: &Definition| {
        format!("{header}\n{}", String::from_iter(members.iter().map(|member| format!("{INDENT}{member}\n"))))
    };
    definitions.iter().map(format_definition).collect()
}

fn parse_schema(text: &str) -> Vec<Definition> {
    let mut definitions = Vec::<Definition>::new();
    for line in text.lines() {
        match line.strip_prefix(INDENT) {
            Some(member) => definitions.last_mut().expect("a header comes first").members.push(member.into()),
            None => definitions.push(Definition { header: line.into(), members: Vec::new() }),
        }
    }
    definitions
}

fn is_gated(member: &str, frozen_version: ClusterVersion) -> bool {
    let parse_version = |text: &str| list_words(text).next()?.parse().ok().map(ClusterVersion);
    member.split("Since<").skip(1).any(|text| parse_version(text) > Some(frozen_version))
}

/// Describes each way in which `current` could encode something that a build with the `frozen` definitions would misread.
fn list_ungated_changes(
    frozen: &[Definition],
    version: ClusterVersion,
    current: &[Definition],
) -> Vec<String> {
    let (mut problems, mut new_types, mut gated_members) = (Vec::new(), Vec::from_iter(current), Vec::new());
    for old in frozen {
        let Some(index) = new_types.iter().position(|new| new.find_appended_variants(old).is_some()) else {
            problems.push(format!("`{}` was changed, renamed or removed", old.header));
            new_types.retain(|new| new.header != old.header || frozen.contains(new));
            continue;
        };
        for variant in new_types.remove(index).find_appended_variants(old).unwrap_or_default() {
            gated_members.push(variant);
            if !is_gated(variant, version) {
                problems.push(format!(
                    "the variant `{variant}` of `{}` has no field Since<{}>",
                    old.header,
                    version.0 + 1
                ));
            }
        }
    }
    // A new type is gated by a `Since` of its own, or by a gated type or variant that contains it.
    loop {
        let gated_names = BTreeSet::from_iter(gated_members.iter().flat_map(|member| list_words(member)));
        let is_new_type_gated = |new: &&Definition| {
            let is_member_gated = |member: &String| is_gated(member, version);
            gated_names.contains(new.name())
                || new.header.starts_with("tuple of since,")
                || match new.header.starts_with("enum ") {
                    true => new.members.iter().all(is_member_gated),
                    false => new.members.iter().any(is_member_gated),
                }
        };
        let Some(index) = new_types.iter().position(is_new_type_gated) else { break };
        gated_members.extend(&new_types.remove(index).members);
    }
    problems.extend(new_types.iter().map(|new| {
        format!(
            "the new `{}` has no field Since<{}>, and no gated variant contains it",
            new.header,
            version.0 + 1
        )
    }));
    problems
}

#[test]
fn serialized_types_keep_their_layouts() {
    let current = parse_workspace();
    assert!(current.iter().any(|definition| definition.header == "enum Message"));
    for golden in Golden::list_supported() {
        if !golden.is_frozen() {
            golden.assert_file(FILE_NAME, &format_schema(&current));
            continue;
        }
        let problems =
            list_ungated_changes(&parse_schema(&golden.read_file(FILE_NAME)), golden.version, &current);
        assert!(problems.is_empty(), "{}", golden.describe_failure(FILE_NAME, &problems.join("\n")));
    }
}

#[test]
fn only_gated_additions_are_accepted_for_a_frozen_version() {
    let parse_source = |source: &str| {
        let items = source
            .replace("struct ", "#[derive(Serialize)] struct ")
            .replace("enum ", "#[derive(Deserialize)] enum ");
        parsing::parse_sources([items])
    };
    let frozen = parse_source("struct S { a: u8, b: Alias } enum E { A, B(S) } type Alias = u8;");
    let frozen = parse_schema(&format_schema(&frozen));
    for (structure, variants, rest, is_accepted) in [
        ("a: u8, b: Alias", "A, B(S)", "", true),
        ("pub a: Box<u8>, #[serde(skip)] c: u8, b: super::Alias", "A, B(Arc<S>)", "", true),
        ("a: u8, b: Alias", "A, B(S), C(Since<2>, N)", "struct N(M); struct M(u8);", true),
        ("a: u8, b: Alias", "A, B(S)", "struct N(Since<2>);", true),
        ("a: u8, b: Alias", "A, B(S)", "fn f() { encode_value(&(since, a)); }", true),
        ("a: u8, b: Alias", "A, B(S)", "fn f() { encode_value(&(a, b)); }", false),
        ("b: Alias, a: u8", "A, B(S)", "", false),
        ("a: u16, b: Alias", "A, B(S)", "", false),
        ("#[serde(with = \"fixed\")] a: u8, b: Alias", "A, B(S)", "", false),
        ("a: u8, b: Alias, c: Since<2>", "A, B(S)", "", false),
        ("a: u8, b: Alias", "A, B(S), C", "", false),
        ("a: u8, b: Alias", "A, B(S), C(Since<1>)", "", false),
        ("a: u8, b: Alias", "C(Since<2>), A, B(S)", "", false),
        ("a: u8, b: Alias", "A", "", false),
        ("a: u8, b: Alias", "A, B(S)", "struct N(u8);", false),
        ("a: u8, b: Alias", "A, B(S)", "enum N { A(Since<2>), B }", false),
    ] {
        let source = format!("struct S {{ {structure} }} enum E {{ {variants} }} type Alias = u8; {rest}");
        let problems = list_ungated_changes(&frozen, ClusterVersion(1), &parse_source(&source));
        assert_eq!(problems.is_empty(), is_accepted, "{source}: {problems:?}");
    }
    let changed_alias = parse_source("struct S { a: u8, b: Alias } enum E { A, B(S) } type Alias = u16;");
    assert_eq!(list_ungated_changes(&frozen, ClusterVersion(1), &changed_alias).len(), 1);
}
