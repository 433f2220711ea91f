//! Giving back the tokens that a guess has brought and no program has wanted.
//!
//! A save recalls its file's token from every holder, and waits for the lease of one that has died. So a render keeps a token
//! on a file that it has never looked at only for as long as it is still opening that file's neighbours.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Ino;
use larkfs_host::Work;
use larkfs_meta::Token;

use crate::session::Session;

/// A guess is over when this long has passed without the first use of one of its tokens.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// With this many lookups, a first page would have been fetched without any guess, and kept.
const USES_THAT_PROVE_A_PAGE: usize = 3;
const REVIEWED_PER_STEP_MAX: usize = 2048;

/// The directories with pages that have been fetched on a guess.
#[derive(Clone)]
pub(super) struct Guesses {
    session: Session,
    directories: Rc<RefCell<BTreeMap<Ino, Guess>>>,
}

#[derive(Default)]
struct Guess {
    /// Those that have come since the last review.
    tokens: Vec<Token>,
    has_further_pages: bool,
}

impl Guesses {
    pub fn new(session: &Session) -> Guesses {
        Guesses { session: session.clone(), directories: Rc::default() }
    }

    /// `on_loss` is called if tokens of the directory are given back.
    pub fn add(&self, dir: Ino, tokens: Vec<Token>, is_first_page: bool, on_loss: impl FnOnce() + 'static) {
        let mut directories = self.directories.borrow_mut();
        let guess = directories.entry(dir).or_insert_with(|| {
            let guesses = self.clone();
            self.session.host().spawn(async move { guesses.review(dir, on_loss).await });
            Guess::default()
        });
        // The directory's own inode was asked for.
        guess
            .tokens
            .extend(tokens.into_iter().filter(|it| *it != Token::Inode(dir) && *it != Token::Times(dir)));
        guess.has_further_pages |= !is_first_page;
    }

    async fn review(&self, dir: Ino, on_loss: impl FnOnce()) {
        let (host, mut unused, mut files_used) = (self.session.host(), Vec::new(), 0);
        loop {
            host.sleep(REVIEW_PERIOD).await;
            let mut tokens = std::mem::take(&mut unused);
            self.directories.borrow_mut().entry(dir).and_modify(|guess| tokens.append(&mut guess.tokens));
            for step in tokens.chunks(REVIEWED_PER_STEP_MAX) {
                host.give_way().await;
                host.charge(Work::RecordsRead(step.len()));
                for token in step {
                    match self.session.is_unused(token) {
                        true => unused.push(token.clone()),
                        false => files_used += usize::from(matches!(token, Token::Inode(_))),
                    }
                }
            }
            if unused.len() == tokens.len() && self.directories.borrow()[&dir].tokens.is_empty() {
                break;
            }
        }
        let has_further_pages =
            self.directories.borrow_mut().remove(&dir).is_some_and(|it| it.has_further_pages);
        let is_proven = !has_further_pages && files_used >= USES_THAT_PROVE_A_PAGE;
        if !is_proven && !unused.is_empty() && !larkfs_base::planted("guesses-are-kept") {
            // With the names still known, no later storm would fetch their pages. Those that were used have their own tokens.
            unused.extend(has_further_pages.then_some(Token::Listing(dir)));
            on_loss();
            self.session.give_back_in_steps(unused).await;
        }
    }
}
