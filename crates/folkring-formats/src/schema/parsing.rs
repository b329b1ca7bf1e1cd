//! Extracts the serde types from Rust sources, without what cannot affect their encoding.

use std::collections::BTreeSet;
use std::path::Path;

use quote::ToTokens;
use syn::visit::Visit;
use syn::{Attribute, Expr, ExprCall, Fields, GenericArgument, Item, PathArguments, Type};

use super::{Definition, list_words};

/// Paths below `crates/` whose types never pass from one release to another in a positional encoding.
const EXEMPT_PATHS: &[&str] = &[
    // Clients and tools. Protobuf and JSON tolerate added fields.
    "folkring/",
    "folkring-api/",
    "folkring-bench/",
    "folkring-checker/",
    "folkring-client/",
    "folkring-client-core/",
    "folkring-csv/",
    "folkring-formats/",
    "folkring-model/",
    "folkring-role-driver/",
    "folkring-sim/",
    "folkring-solver/",
    // JSON whose readers ignore unknown fields.
    "folkring-deployment/",
    "folkring-frontend/src/json",
    "folkring-host/src/bundle.rs",
    "folkring-host/src/fault.rs",
    "folkring-host/src/status.rs",
];
/// They encode as the type that they hold.
const TRANSPARENT_TYPES: [&str; 3] = ["Arc", "Box", "Cow"];
const ENCODING_FUNCTIONS: [&str; 2] = ["append_value", "encode_value"];
/// Their arguments define serde types.
const DEFINING_MACROS: [&str; 2] = ["define_id", "define_stored_fields"];

pub fn parse_workspace() -> Vec<Definition> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("the crate is in crates/");
    let paths = walkdir::WalkDir::new(root).into_iter().map(|entry| entry.unwrap().into_path());
    let sources = paths.filter(|path| {
        let name = path.strip_prefix(root).unwrap().to_str().unwrap();
        name.contains("/src/")
            && name.ends_with(".rs")
            && !name.contains("/tests")
            && !EXEMPT_PATHS.iter().any(|prefix| name.starts_with(prefix))
    });
    parse_sources(sources.map(|path| std::fs::read_to_string(path).unwrap()))
}

/// The result is sorted, and has only the aliases that its other definitions use.
pub fn parse_sources(sources: impl IntoIterator<Item = String>) -> Vec<Definition> {
    let mut collector = Collector::default();
    sources.into_iter().for_each(|source| collector.visit_file(&syn::parse_file(&source).unwrap()));
    let Collector { mut definitions, mut aliases } = collector;
    loop {
        let members = definitions.iter().flat_map(|definition| &definition.members);
        // An unrelated alias can have the name of a variant or of a serde type.
        let types =
            members.map(|member| member.split_once('(').map_or(member.as_str(), |(_, fields)| fields));
        let mut used_names = BTreeSet::from_iter(types.flat_map(list_words));
        definitions.iter().for_each(|definition| _ = used_names.remove(definition.name()));
        let used_aliases = Vec::from_iter(aliases.extract_if(.., |alias| used_names.contains(alias.name())));
        if used_aliases.is_empty() {
            break;
        }
        definitions.extend(used_aliases);
    }
    definitions.sort_by(|left, right| (left.name(), left).cmp(&(right.name(), right)));
    definitions
}

#[derive(Default)]
struct Collector {
    definitions: Vec<Definition>,
    aliases: Vec<Definition>,
}

impl<'ast> Visit<'ast> for Collector {
    fn visit_item(&mut self, item: &'ast Item) {
        let mut add_definition =
            |header: String, members| self.definitions.push(Definition { header, members });
        match item {
            Item::Mod(module) if list_arguments(&module.attrs, "cfg").any(|text| text == "test") => return,
            Item::Struct(item) if derives_serde(&item.attrs) => add_definition(
                format!("struct {}{}", item.ident, format_attributes(&item.attrs)),
                list_fields(&item.fields),
            ),
            Item::Enum(item) if derives_serde(&item.attrs) => {
                let variants = item.variants.iter().map(|variant| {
                    let (attributes, fields) =
                        (format_attributes(&variant.attrs), list_fields(&variant.fields));
                    format!("{}({}){attributes}", variant.ident, fields.join(", "))
                });
                add_definition(
                    format!("enum {}{}", item.ident, format_attributes(&item.attrs)),
                    variants.collect(),
                )
            }
            Item::Macro(item) if DEFINING_MACROS.iter().any(|name| item.mac.path.is_ident(name)) => {
                let parse_arguments = |input: syn::parse::ParseStream| {
                    input.call(Attribute::parse_outer)?;
                    Ok((
                        input.parse::<syn::Ident>()?,
                        input.step(|cursor| {
                            Ok((cursor.token_stream().to_string(), syn::buffer::Cursor::empty()))
                        })?,
                    ))
                };
                let (name, fields) = item.mac.parse_body_with(parse_arguments).unwrap();
                add_definition(
                    format!("macro {name}"),
                    vec![Vec::from_iter(fields.split_whitespace()).join(" ")],
                );
            }
            // Several modules alias the standard `Result` for their errors.
            Item::Type(item) if item.ident != "Result" => self.aliases.push(Definition {
                header: format!("type {}", item.ident),
                members: vec![format_type(&item.ty)],
            }),
            _ => {}
        }
        syn::visit::visit_item(self, item);
    }

    /// A tuple that is encoded directly has no definition, so its expression stands for one.
    fn visit_expr_call(&mut self, call: &'ast ExprCall) {
        if let Expr::Path(function) = &*call.func
            && ENCODING_FUNCTIONS
                .iter()
                .any(|name| function.path.segments.last().is_some_and(|last| last.ident == name))
            && let Some(Expr::Reference(reference)) = call.args.last()
            && let Expr::Tuple(tuple) = &*reference.expr
        {
            let members = Vec::from_iter(
                tuple.elems.iter().map(|element| element.to_token_stream().to_string().replace(' ', "")),
            );
            self.definitions
                .push(Definition { header: format!("tuple of {}", members.join(", ")), members: Vec::new() });
        }
        syn::visit::visit_expr_call(self, call);
    }
}

fn list_arguments(attributes: &[Attribute], name: &str) -> impl Iterator<Item = String> {
    let lists = attributes.iter().filter_map(|attribute| attribute.meta.require_list().ok());
    lists.filter(move |list| list.path.is_ident(name)).map(|list| list.tokens.to_string())
}

fn derives_serde(attributes: &[Attribute]) -> bool {
    list_arguments(attributes, "derive")
        .any(|text| list_words(&text).any(|name| matches!(name, "Serialize" | "Deserialize")))
}

fn format_attributes(attributes: &[Attribute]) -> String {
    list_arguments(attributes, "serde").map(|text| format!(" #[serde({text})]")).collect()
}

fn list_fields(fields: &Fields) -> Vec<String> {
    let encoded =
        fields.iter().filter(|field| !list_arguments(&field.attrs, "serde").any(|text| text == "skip"));
    let format_field = |field: &syn::Field| {
        let name = field.ident.as_ref().map(|name| format!("{name}: ")).unwrap_or_default();
        format!("{name}{}{}", format_type(&field.ty), format_attributes(&field.attrs))
    };
    encoded.map(format_field).collect()
}

/// Omits modules, lifetimes, references and [`TRANSPARENT_TYPES`].
fn format_type(field_type: &Type) -> String {
    match field_type {
        Type::Path(path) => {
            let last = path.path.segments.last().expect("a path has a segment");
            let PathArguments::AngleBracketed(generics) = &last.arguments else {
                return last.ident.to_string();
            };
            let arguments = generics.args.iter().filter_map(|argument| match argument {
                GenericArgument::Lifetime(_) => None,
                GenericArgument::Type(argument) => Some(format_type(argument)),
                argument => Some(argument.to_token_stream().to_string()),
            });
            match Vec::from_iter(arguments).join(", ") {
                arguments if arguments.is_empty() => last.ident.to_string(),
                arguments if TRANSPARENT_TYPES.iter().any(|name| last.ident == name) => arguments,
                arguments => format!("{}<{arguments}>", last.ident),
            }
        }
        Type::Reference(reference) => format_type(&reference.elem),
        Type::Slice(slice) => format!("Vec<{}>", format_type(&slice.elem)),
        Type::Array(array) => format!("[{}; {}]", format_type(&array.elem), array.len.to_token_stream()),
        Type::Tuple(tuple) => format!("({})", Vec::from_iter(tuple.elems.iter().map(format_type)).join(", ")),
        other => other.to_token_stream().to_string(),
    }
}
