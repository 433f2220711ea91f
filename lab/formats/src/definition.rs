//! One item of the source that bears on an encoding, and what it was at an earlier level.

use std::collections::BTreeSet;

use proc_macro2::TokenTree;
use quote::ToTokens;
use syn::{Attribute, Fields, Ident, Item};

use crate::print::{print, words};

const ENCODING_TRAITS: [&str; 3] = ["Serialize", "Deserialize", "Request"];

pub struct Definition {
    /// Of the type, alias or constant. Empty for a list of calls.
    pub name: String,
    /// False for an alias or a constant, which matters only if an encoded type names it.
    pub is_encoded: bool,
    pub mentions: BTreeSet<String>,
    item: Item,
}

impl Definition {
    /// Encoded types, the implementations that say how or under which method, and the macros that make either.
    pub fn all_in(items: &[Item]) -> Vec<Definition> {
        let mut macros = BTreeSet::from(["reshaped".to_owned()]);
        let definitions = items.iter().filter_map(|item| {
            let mentions = words(item.to_token_stream());
            let is_about_encoding = ENCODING_TRAITS.iter().any(|&name| mentions.contains(name));
            let (name, is_encoded) = match item {
                Item::Struct(item) if is_derived(&item.attrs) => (item.ident.to_string(), true),
                Item::Enum(item) if is_derived(&item.attrs) => (item.ident.to_string(), true),
                Item::Type(item) => (item.ident.to_string(), false),
                Item::Const(item) => (item.ident.to_string(), false),
                Item::Impl(syn::ItemImpl { trait_: Some((_, path, _)), self_ty, .. })
                    if ENCODING_TRAITS.contains(&&*last_word(path)) =>
                {
                    (first_word(self_ty), true)
                }
                Item::Macro(syn::ItemMacro { ident: Some(name), .. }) if is_about_encoding => {
                    macros.insert(name.to_string());
                    (String::new(), true)
                }
                Item::Macro(item) if macros.contains(&last_word(&item.mac.path)) => {
                    let is_list = item.mac.tokens.to_string().contains("=>");
                    (if is_list { String::new() } else { first_word(&item.mac.tokens) }, true)
                }
                _ => return None,
            };
            Some(Definition { name, is_encoded, mentions, item: item.clone() })
        });
        definitions.collect()
    }

    /// If this is a use of `reshaped!`, the level from which its type has its present shape.
    pub fn reshaped_since(&self) -> Option<u8> {
        let Item::Macro(item) = &self.item else { return None };
        (last_word(&item.mac.path) == "reshaped").then_some(())?;
        item.mac.tokens.clone().into_iter().find_map(|token| token.to_string().parse().ok())
    }

    /// With one field a line, but none that is not encoded at this level. What serde renames has its former name.
    pub fn text_at(&self, level: u8) -> String {
        let mut item = self.item.clone();
        match &mut item {
            Item::Struct(item) => take_back(&mut item.fields, level),
            Item::Enum(item) => item.variants.iter_mut().for_each(|variant| {
                restore_name(&mut variant.ident, &mut variant.attrs);
                take_back(&mut variant.fields, level);
            }),
            _ => {}
        }
        print(item.to_token_stream(), 0).trim().into()
    }
}

fn take_back(fields: &mut Fields, level: u8) {
    let list = match fields {
        Fields::Named(fields) => &mut fields.named,
        Fields::Unnamed(fields) => &mut fields.unnamed,
        Fields::Unit => return,
    };
    let leaves_out = |option: String| {
        let since = option.split_once("Since::<").and_then(|(_, rest)| rest.split('>').next()?.parse().ok());
        option == "skip" || since.is_some_and(|since: u8| since > level)
    };
    let is_encoded = |field: &syn::Field| !field.attrs.iter().filter_map(serde_option).any(leaves_out);
    *list = std::mem::take(list).into_iter().filter(is_encoded).collect();
    for field in list.iter_mut() {
        field.ident.iter_mut().for_each(|name| restore_name(name, &mut field.attrs));
    }
    if list.is_empty() {
        *fields = Fields::Unit;
    }
}

fn restore_name(name: &mut Ident, attributes: &mut Vec<Attribute>) {
    attributes.retain(|attribute| {
        let option = serde_option(attribute).unwrap_or_default();
        let former = option.strip_prefix("rename=").and_then(|it| syn::parse_str(it.trim_matches('"')).ok());
        former.map(|former| *name = former).is_none()
    });
}

fn serde_option(attribute: &Attribute) -> Option<String> {
    let list = attribute.meta.require_list().ok().filter(|list| list.path.is_ident("serde"))?;
    Some(print(list.tokens.clone(), 2))
}

fn is_derived(attributes: &[Attribute]) -> bool {
    attributes.iter().flat_map(|it| words(it.to_token_stream())).any(|word| ENCODING_TRAITS.contains(&&*word))
}

fn first_word(tokens: &impl ToTokens) -> String {
    let word = tokens.to_token_stream().into_iter().find(|token| matches!(token, TokenTree::Ident(_)));
    word.map(|word| word.to_string()).unwrap_or_default()
}

fn last_word(path: &syn::Path) -> String {
    path.segments.last().map(|last| last.ident.to_string()).unwrap_or_default()
}
