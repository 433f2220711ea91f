//! Finds the encoded types in the source, and prints each without what has no effect on its encoding.

use std::collections::BTreeSet;
use std::fs;

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use syn::Item;
use walkdir::WalkDir;

/// Where the types that nodes exchange are defined. Disk records count too, because replication sends them.
const SOURCES: [&str; 2] = ["protocol", "machine/net"];
/// The code that writes disk records. Every encoded type that it names is taken for one, with all that those contain.
const DISK_WRITERS: [&str; 5] = [
    "protocol/council/src/boot/identity.rs",
    "protocol/council/src/ledger",
    "protocol/replica/src/storage",
    "protocol/shard/src/keys.rs",
    "protocol/store/src/format.rs",
];
const ENCODING_TRAITS: [&str; 3] = ["Serialize", "Deserialize", "Request"];

/// A type that is encoded, an implementation that says how or under which method, or a macro that makes either.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Definition {
    /// Its crate and its source, with one field a line.
    pub text: String,
    /// Of a type.
    name: Option<String>,
    mentions: BTreeSet<String>,
}

pub fn wire_definitions() -> Vec<Definition> {
    let mut definitions = Vec::new();
    for (path, items) in source_files() {
        let owner = path.split('/').nth(1).unwrap_or_default();
        let mut macros = BTreeSet::new();
        for item in items {
            let mentions = words(item.to_token_stream());
            let is_about_encoding = ENCODING_TRAITS.iter().any(|&name| mentions.contains(name));
            let name = match &item {
                Item::Struct(item) if is_about_encoding => Some(item.ident.to_string()),
                Item::Enum(item) if is_about_encoding => Some(item.ident.to_string()),
                Item::Impl(syn::ItemImpl { trait_: Some((_, path, _)), .. })
                    if path
                        .segments
                        .last()
                        .is_some_and(|last| ENCODING_TRAITS.iter().any(|name| last.ident == name)) =>
                {
                    None
                }
                Item::Macro(syn::ItemMacro { ident: Some(name), .. }) if is_about_encoding => {
                    macros.insert(name.to_string());
                    None
                }
                Item::Macro(item) if macros.iter().any(|name| item.mac.path.is_ident(name)) => None,
                _ => continue,
            };
            let text = format!("{owner}: {}", print(item.to_token_stream(), 0).trim());
            definitions.push(Definition { text, name, mentions });
        }
    }
    definitions.sort();
    definitions
}

/// Types are matched by their bare names, so this may list too many but never too few.
pub fn disk_definitions() -> Vec<Definition> {
    let writers =
        source_files().filter(|(path, _)| DISK_WRITERS.iter().any(|writer| path.starts_with(writer)));
    let mut named: BTreeSet<String> =
        writers.flat_map(|(_, items)| items).flat_map(|item| words(item.to_token_stream())).collect();
    let (mut rest, mut found) = (wire_definitions(), Vec::new());
    // The basic ids are made by a macro, and have no name here.
    let is_named = |it: &Definition, named: &BTreeSet<String>| {
        it.name.as_ref().map_or(it.text.starts_with("base:"), |name| named.contains(name))
    };
    while let Some(index) = rest.iter().position(|definition| is_named(definition, &named)) {
        let definition = rest.remove(index);
        named.extend(definition.mentions.iter().cloned());
        found.push(definition);
    }
    found.sort();
    found
}

/// Each file's path from the workspace, and its items apart from modules, which leaves out the tests within it.
fn source_files() -> impl Iterator<Item = (String, Vec<Item>)> {
    let entries = SOURCES.iter().flat_map(|source| WalkDir::new(crate::workspace().join(source)));
    entries.filter_map(|entry| {
        let path = entry.expect("the source can be listed").into_path();
        let name = path.strip_prefix(crate::workspace()).ok()?.to_str()?.to_owned();
        (name.contains("/src/") && name.ends_with(".rs") && !name.ends_with("/tests.rs")).then_some(())?;
        let file = syn::parse_file(&fs::read_to_string(&path).expect("the source can be read"))
            .expect("the source parses");
        Some((
            name,
            file.items.into_iter().filter(|item| !matches!(item, Item::Mod(_) | Item::Use(_))).collect(),
        ))
    })
}

fn words(tokens: TokenStream) -> BTreeSet<String> {
    let of_token = |token| match token {
        TokenTree::Ident(word) => BTreeSet::from([word.to_string()]),
        TokenTree::Group(group) => words(group.stream()),
        _ => BTreeSet::new(),
    };
    tokens.into_iter().flat_map(of_token).collect()
}

/// Leaves out comments, visibility, trailing commas, and all attributes but serde's. `depth` counts the braces around.
fn print(tokens: TokenStream, depth: usize) -> String {
    let (mut text, mut tokens, mut angles) = (String::new(), tokens.into_iter().peekable(), 0);
    let is_group = |token: &TokenTree, delimiter, first: &dyn Fn(String) -> bool| {
        matches!(token, TokenTree::Group(group) if group.delimiter() == delimiter
            && first(group.stream().into_iter().next().map(|first| first.to_string()).unwrap_or_default()))
    };
    while let Some(token) = tokens.next() {
        let piece = match &token {
            TokenTree::Group(group) => match group.delimiter() {
                Delimiter::Brace if depth == 0 => format!(" {{\n    {}\n}}", print(group.stream(), 1).trim()),
                Delimiter::Brace => format!(" {{ {} }}", print(group.stream(), 2).trim()),
                Delimiter::Bracket => format!("[{}]", print(group.stream(), 2)),
                Delimiter::Parenthesis | Delimiter::None => format!("({})", print(group.stream(), 2)),
            },
            token => token.to_string(),
        };
        match piece.as_str() {
            "#" if tokens
                .next_if(|next| is_group(next, Delimiter::Bracket, &|first| first != "serde"))
                .is_some() => {}
            "pub" => drop(tokens.next_if(|next| {
                is_group(next, Delimiter::Parenthesis, &|first| first == "crate" || first == "super")
            })),
            "," if tokens.peek().is_none() => {}
            "," | ";" => text += &(piece + if depth == 1 && angles == 0 { "\n    " } else { " " }),
            _ => {
                angles += i32::from(piece == "<") - i32::from(piece == ">" && !text.ends_with(['-', '=']));
                let is_word = |character: char| character.is_alphanumeric() || character == '_';
                if text.ends_with(is_word) && piece.starts_with(is_word) {
                    text.push(' ');
                }
                text += &piece;
            }
        }
    }
    text
}
