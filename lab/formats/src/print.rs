//! Source text without what has no effect on an encoding.

use std::collections::BTreeSet;

use proc_macro2::{Delimiter, TokenStream, TokenTree};

pub fn words(tokens: TokenStream) -> BTreeSet<String> {
    let of_token = |token| match token {
        TokenTree::Ident(word) => BTreeSet::from([word.to_string()]),
        TokenTree::Group(group) => words(group.stream()),
        _ => BTreeSet::new(),
    };
    tokens.into_iter().flat_map(of_token).collect()
}

/// Leaves out comments, visibility, trailing commas, and all attributes but serde's. `depth` counts the braces around.
pub fn print(tokens: TokenStream, depth: usize) -> String {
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
