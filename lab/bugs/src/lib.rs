//! Marks for a test that shows a bug which is not yet fixed.
//!
//! A mark goes on the line above `#[test]`. It names the bug, as docs/known-issues.md does, and words that the
//! test's panic must contain. A panic without those words fails the test as usual, so that an open bug hides no other.
//! A marked test prints a line that `scripts/test` lists and counts.

use proc_macro::TokenStream;
use quote::{ToTokens, quote};
use syn::parse::{Parse, ParseStream};
use syn::{Ident, ItemFn, LitStr, Token, parse_macro_input, parse_quote};

/// `#[larkfs_bugs::open(H8, "words of the panic")]`: the test is expected to fail. If it passes, its mark is
/// stale, which fails it only with `LARKFS_STRICT_MARKS` set, as in `make test-long`.
#[proc_macro_attribute]
pub fn open(mark: TokenStream, test: TokenStream) -> TokenStream {
    marked(parse_macro_input!(mark), parse_macro_input!(test), true)
}

/// As [`macro@open`], for a limit that docs/limits.md describes. The test may also pass.
#[proc_macro_attribute]
pub fn limit(mark: TokenStream, test: TokenStream) -> TokenStream {
    marked(parse_macro_input!(mark), parse_macro_input!(test), false)
}

/// As [`macro@open`], for a bug that takes a race, or a seed whose history any change may alter. The test may also pass.
#[proc_macro_attribute]
pub fn race(mark: TokenStream, test: TokenStream) -> TokenStream {
    marked(parse_macro_input!(mark), parse_macro_input!(test), false)
}

struct Mark {
    bug: Ident,
    words: LitStr,
}

impl Parse for Mark {
    fn parse(input: ParseStream) -> syn::Result<Self> {
        let (bug, _comma, words): (_, Token![,], _) = (input.parse()?, input.parse()?, input.parse()?);
        Ok(Self { bug, words })
    }
}

fn marked(Mark { bug, words }: Mark, mut test: ItemFn, must_fail: bool) -> TokenStream {
    let (body, label) = (&test.block, format!("{bug} {}", test.sig.ident));
    let if_it_passes = if must_fail {
        quote!({
            assert!(std::env::var_os("LARKFS_STRICT_MARKS").is_none(), "{} passes, so take its mark off", #label);
            "STALE MARK"
        })
    } else {
        quote!("NOT SHOWN")
    };
    test.block = parse_quote!({
        let heading = match std::panic::catch_unwind(|| #body) {
            Ok(()) => #if_it_passes,
            Err(panic) => {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                if !text.or(panic.downcast_ref::<&str>().copied()).is_some_and(|text| text.contains(#words)) {
                    eprintln!("{} was expected to fail with {:?}, and has failed otherwise", #label, #words);
                    std::panic::resume_unwind(panic);
                }
                "EXPECTED FAILURE"
            }
        };
        // Not `eprintln!`, because the harness hides what a passing test prints with that.
        let line = format!("{heading} {}\n", #label);
        let _nobody_is_reading = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
    });
    test.into_token_stream().into()
}
