//! Letting go of tokens: when they are recalled, when a term or the lease ends, and when the table is too large.
//!
//! An open file keeps its pages and its writer's token through all of that but their own recall and the end of the lease.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use larkfs_base::{Ino, ShardId};
use larkfs_host::Work;
use larkfs_meta::{Answer, Recall, Serial, Term, Token};

use super::tokens::{Held, Ticket};
use super::{RecallAnswer, Session};
use crate::files::Activity;

/// A node may hold a hundred thousand tokens. Letting go of them all in one step would hold its lock for too long.
const TOKENS_PER_STEP_MAX: usize = 512;
/// A full buffer on a slow link takes longer to save than a manager waits for a holder that says nothing.
const PROGRESS_REPORT_PERIOD: Duration = Duration::from_secs(2);

impl Session {
    pub(super) fn learn<T>(&self, call: Ticket, answer: &Answer<T>) -> Vec<Token> {
        // Nodes that take turns at a file are always asking for it when its recall comes, and must not distrust that answer.
        let is_current = |token: &Token| match *token {
            Token::Map(ino) | Token::Append(ino) | Token::Write(ino) => self
                .0
                .files
                .file(ino)
                .filter(|file| {
                    file.tenure.is(Activity::AskingToWrite) || file.tenure.is(Activity::AskingToMap)
                })
                .map(|file| file.tenure.admit_grant(answer.serial)),
            _ => None,
        };
        let granted = self.0.tokens.borrow_mut().learn(call, answer, self.host().now(), is_current);
        self.note_versions(answer);
        if self.0.tokens.borrow().is_over_bound() && !self.0.evicting.replace(true) {
            self.host().spawn(self.clone().evict());
        }
        granted
    }

    async fn evict(self) {
        while self.0.tokens.borrow().is_over_bound() {
            self.host().give_way().await;
            self.host().charge(Work::Items(self.0.tokens.borrow().len()));
            let oldest = self.0.tokens.borrow().least_recently_used();
            self.give_back_in_steps(oldest).await;
        }
        self.0.evicting.set(false);
    }

    /// Keeps those that are needed when their step comes.
    pub async fn give_back_in_steps(&self, tokens: Vec<Token>) {
        let is_needed =
            |token: &Token| matches!(token, Token::Map(ino) | Token::Size(ino) if self.0.files.is_open(*ino));
        for step in tokens.chunks(TOKENS_PER_STEP_MAX) {
            self.host().give_way().await;
            self.give_back(step.iter().filter(|token| !is_needed(token)).cloned().collect());
        }
    }

    /// False if `term` is over.
    pub(super) fn meet_term(&self, shard: ShardId, term: Term) -> bool {
        let known = self.with_shard(shard, |state| state.term);
        if term > known {
            self.with_shard(shard, |state| state.term = term);
            self.let_go_of_shard(shard, true);
        }
        term >= known
    }

    /// A manager repeats a recall for as long as it has no answer. The copies share the first one's answer. If each gave
    /// the kernel more to do, a machine that had once fallen behind would never catch up.
    pub(super) async fn answer_recall(self, recall: Recall) -> Option<Vec<Token>> {
        let file = recall.tokens.last().and_then(|token| self.0.files.file(token.ino()));
        let progress = || file.as_ref().map(|file| (file.segments_stored.get(), file.commits.get()));
        // A kernel that is slow to follow a move or a size, or to end a call, keeps that change waiting, and must not cost this node its lease.
        let is_move = matches!(recall.tokens[..], [Token::Location(_)]);
        let resized = resized_file(&recall.tokens);
        let is_resizing = || resized.is_some_and(|ino| self.is_resizing(ino));
        let is_pausing = || file.as_ref().is_some_and(|it| it.tenure.is(Activity::Pausing));
        let (before, mut answer) = (progress(), self.answer_to(recall));
        loop {
            match self.host().timeout(PROGRESS_REPORT_PERIOD, &mut answer).await {
                Ok(kept) => return kept.ok(),
                Err(_) if is_move || is_resizing() || is_pausing() || progress() != before => return None,
                Err(_) => {}
            }
        }
    }

    fn answer_to(&self, recall: Recall) -> RecallAnswer {
        let (id, session) = ((recall.shard, recall.serial), self.clone());
        let begin = || {
            let (tell_copies, answer) = oneshot::channel();
            self.host().spawn(async move {
                let kept = session.obey_recall(recall).await;
                session.0.recalls_in_hand.borrow_mut().remove(&id);
                let _there_may_be_none = tell_copies.send(kept);
            });
            answer.shared()
        };
        self.0.recalls_in_hand.borrow_mut().entry(id).or_insert_with(begin).clone()
    }

    async fn obey_recall(&self, recall: Recall) -> Vec<Token> {
        let Recall { shard, serial, tokens, size, is_truncation, moved_to, saved } = recall;
        self.host().meters().add("client_recalls", 1);
        self.meet_term(shard, serial.term);
        let mut kept = self.0.move_turns.kept(shard, &tokens, self.0.lease.get());
        if let [Token::MoveTurn(_)] = tokens[..] {
            return kept;
        }
        let resized = resized_file(&tokens);
        let mut writes_kept_out = None;
        if let Some(ino) = tokens.first().map(Token::ino).filter(|_| is_truncation && resized.is_none()) {
            let mode = tokens.iter().find_map(Token::write_mode);
            // So that calls which have waited for the token have their turn before the next truncation.
            if let Some(file) = self.0.files.file(ino) {
                self.await_end_of_tenure(&file, mode.is_some(), tokens.contains(&Token::Map(ino))).await;
            }
            writes_kept_out = self.0.kernel.pause_for_truncation(ino, mode).await;
            if writes_kept_out.is_none() {
                return [tokens, vec![Token::Unsaved(ino)]].concat();
            }
        }
        if let Some(file) = tokens
            .iter()
            .rfind(|it| !matches!(it, Token::Inode(_)))
            .and_then(|it| self.0.files.file(it.ino()))
            && !self.yield_file(&file, &tokens, serial).await
        {
            kept.push(Token::Unsaved(file.ino));
        }
        let known = saved.and_then(|saved| self.attr_by_notice(saved, serial));
        self.let_go(tokens.clone());
        drop(writes_kept_out);
        if let Some(ino) = resized {
            self.grow(ino, size, known);
        }
        match tokens[..] {
            [Token::Owner(ino)] => self.0.kernel.renew_owner(ino).await,
            [Token::Location(dir)] => self.0.kernel.relocate(dir, moved_to).await,
            _ => {}
        }
        let has_changed = |ino| tokens.contains(&Token::Size(ino));
        self.0.invalidations.wait(shard, |_, pages| pages.is_none_or(has_changed)).await;
        if let Some(ino) = resized.filter(|&ino| is_truncation && self.0.files.is_read(ino)) {
            self.0.kernel.shrink(ino, size).await;
        }

        let (inos, still_read) = match tokens.is_empty() {
            true => (self.0.files.in_shard(shard), self.0.files.read_in(shard)),
            false => (tokens.iter().map(Token::ino).collect(), self.0.files.still_read(&tokens)),
        };
        for ino in still_read {
            self.0.tokens.borrow_mut().hold(Token::Size(ino), serial, Ticket::default(), self.host().now());
            kept.push(Token::Size(ino));
        }
        kept.extend(inos.iter().copied().filter(|&ino| self.keeps_map(ino)).map(Token::Map));
        if tokens.is_empty() {
            let is_closed = |token: &&Token| self.0.files.file(token.ino()).is_none();
            kept.extend(self.0.tokens.borrow().maps_in(shard).filter(is_closed).cloned());
            kept.extend(self.0.pins.tokens(shard));
        }
        for file in inos.into_iter().filter_map(|ino| self.0.files.file(ino)) {
            kept.extend(file.tenure.token().filter(|_| tokens.is_empty()).map(|mode| mode.token(file.ino)));
        }
        kept.extend(tokens.iter().filter_map(|token| self.spent(token)));
        kept
    }

    /// Whether the manager must go on counting this node among those that have the file's pages. The token of a closed
    /// file counts too, since it would serve the next `open`.
    pub(super) fn keeps_map(&self, ino: Ino) -> bool {
        self.0.tokens.borrow().has(&Token::Map(ino))
            || self.0.files.file(ino).is_some_and(|it| it.is_giving_up_map())
    }

    /// Returns those that were held, each with a serial up to which no grant of it will be used. A grant before the last
    /// answer is either the one that was held, or is for a call in flight, which will not take the token.
    pub fn let_go(&self, tokens: Vec<Token>) -> Vec<(Token, Serial)> {
        self.host().charge(Work::Operations(tokens.len()));
        let mut were_held = Vec::new();
        for token in tokens {
            let Some(held) = self.0.tokens.borrow_mut().let_go(&token) else { continue };
            self.0.kernel.expire(&token);
            if let Token::Inode(ino) = token {
                self.keep_pages(ino, &held);
            }
            let last_serial = self.with_shard(token.ino().shard(), |state| state.last_serial);
            if let Token::Map(ino) = token {
                self.0.files.file(ino).inspect(|file| file.tenure.note_recall(held.serial.max(last_serial)));
            }
            were_held.push((token, held.serial.max(last_serial)));
        }
        were_held
    }

    /// Forgets every cached fact.
    pub(super) fn let_go_of_all(&self) {
        self.let_go_of_shards(true);
    }

    pub(super) fn let_go_of_shards(&self, keeps_pages: bool) {
        let shards = self.0.tokens.borrow().shards();
        shards.into_iter().for_each(|shard| self.let_go_of_shard(shard, keeps_pages));
    }

    /// The tokens leave the table at once. Their memory is freed in steps.
    fn let_go_of_shard(&self, shard: ShardId, keeps_pages: bool) {
        let tokens = self.0.tokens.borrow_mut().take_shard(shard);
        self.0.kernel.expire_shard(shard);
        self.host().charge(Work::Items(tokens.len()));
        for ino in self.0.files.in_shard(shard).into_iter().filter(|_| keeps_pages) {
            self.host().charge(Work::Operations(1));
            tokens
                .get(&Token::Map(ino))
                .or(tokens.get(&Token::Inode(ino)))
                .inspect(|it| self.keep_pages(ino, it));
        }
        if !tokens.is_empty() {
            self.host().spawn(self.clone().free_in_steps(tokens));
        }
    }

    async fn free_in_steps(self, tokens: BTreeMap<Token, Held>) {
        let mut tokens = tokens.into_iter();
        while tokens.len() > 0 {
            self.host().give_way().await;
            self.host().charge(Work::Operations(tokens.by_ref().take(TOKENS_PER_STEP_MAX).count()));
        }
    }

    /// Takes [`Token::Map`] in place of a token that has included it, if the file needs that.
    fn keep_pages(&self, ino: Ino, held: &Held) {
        if self.0.files.may_have_pages(ino) {
            self.0.tokens.borrow_mut().hold(Token::Map(ino), held.serial, held.since, self.host().now());
        }
    }

    /// Lets go of tokens, and tells their managers in the background.
    fn give_back(&self, tokens: Vec<Token>) {
        let mut by_shard: BTreeMap<ShardId, Vec<(Token, Serial)>> = BTreeMap::new();
        for (token, serial) in self.let_go(tokens) {
            by_shard.entry(token.ino().shard()).or_default().push((token, serial));
        }
        for (shard, surrendered) in by_shard {
            let session = self.clone();
            self.host().spawn(async move { session.surrender(shard, surrendered).await });
        }
    }

    pub async fn wait_for_pages(&self, ino: Ino) {
        self.0.invalidations.wait_for_pages(ino).await;
    }
}

fn resized_file(tokens: &[Token]) -> Option<Ino> {
    tokens.iter().find(|token| matches!(token, Token::Size(_))).map(Token::ino)
}
