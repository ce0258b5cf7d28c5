//! Joins the requests of one round trip into one script, and deals its rows back out. It does no I/O.
//!
//! Most of what a statement costs PostgreSQL is starting it. So different drivers' requests that have the same
//! statements, all `FROM :each`, become one transaction, in which `:each` has a row for every driver. Each row
//! that such a statement gives must begin with its driver's fingerprint. `journal/shared-receipts.md` has the figures.

use crate::script::{Rows, Script, Statement, Value};

/// The requests of a round trip, each with its caller. Each group is one transaction.
pub(crate) struct Round<C> {
    groups: Vec<Vec<(Script, C)>>,
    shares: bool,
}

/// Who waits for one transaction's rows.
pub(crate) struct Callers<C> {
    results: usize,
    /// With the driver whose rows are its own.
    callers: Vec<(Option<[u8; 16]>, C)>,
}

impl Script {
    pub(crate) fn may_be_shared(&self) -> bool {
        self.drivers.len() == 1
            && self.ends.is_empty()
            && self.statements.iter().all(Statement::is_for_each)
    }

    fn sql(&self) -> impl Iterator<Item = &'static str> {
        self.statements.iter().map(|it| it.sql)
    }
}

impl<C> Round<C> {
    pub fn new(shares: bool) -> Self {
        let groups = Vec::new();
        Self { groups, shares }
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// A request never passes an earlier one of its driver's, or shares a transaction with it.
    pub fn add(&mut self, script: Script, caller: C) {
        let is_open = self.shares && script.may_be_shared();
        let is_apart = |other: &(Script, C)| !other.0.drivers.contains(&script.drivers[0]);
        let passed = (self.groups.iter_mut().rev())
            .take_while(|group| is_open && group.iter().all(is_apart));
        match (passed.filter(|it| it[0].0.may_be_shared() && it[0].0.sql().eq(script.sql()))).last()
        {
            Some(group) => group.push((script, caller)),
            None => self.groups.push(vec![(script, caller)]),
        }
    }

    pub fn join(self) -> (Script, Vec<Callers<C>>) {
        let (mut whole, mut all) = (Script::default(), Vec::new());
        for mut group in self.groups {
            // Every transaction locks its drivers in this order.
            group.sort_by(|a, b| a.0.drivers.cmp(&b.0.drivers));
            let (start, is_shared) = (whole.statements.len(), group.len() > 1);
            let (results, mut callers) = (group[0].0.results(), Vec::new());
            for (script, caller) in group {
                whole.must_last |= script.must_last;
                whole.checkpoint = whole.checkpoint.max(script.checkpoint);
                whole.ends.extend(script.ends.iter().map(|end| start + end));
                if callers.is_empty() {
                    whole.statements.extend(script.statements);
                } else {
                    for (first, other) in
                        whole.statements[start..].iter_mut().zip(script.statements)
                    {
                        (first.others).push(other.values.into_iter().map(|it| it.1).collect());
                    }
                }
                callers.push((is_shared.then(|| script.drivers[0]), caller));
            }
            whole.ends.push(whole.statements.len());
            all.push(Callers { results, callers });
        }
        (whole, all)
    }
}

impl<C> Callers<C> {
    /// Takes this transaction's results from the front of `results`.
    pub fn deal(self, results: &mut impl Iterator<Item = Rows>) -> Vec<(C, Vec<Rows>)> {
        let mut results = Vec::from_iter(results.take(self.results));
        let deal = |(driver, caller): (Option<[u8; 16]>, C)| {
            let own = driver.map(|it| Value::from(&it[..]));
            let is_own = |row: &mut Vec<Value>| own.is_none() || row.first() == own.as_ref();
            let rows = results
                .iter_mut()
                .map(|it| it.extract_if(.., is_own).collect());
            (caller, rows.collect())
        };
        self.callers.into_iter().map(deal).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::script::sql;

    /// Stands for a database that gives each statement's values back.
    fn echo(script: &Script) -> impl Iterator<Item = Rows> {
        script.statements.iter().map(|statement| {
            let first = statement.values.iter().map(|it| it.1.clone()).collect();
            [first]
                .into_iter()
                .chain(statement.others.clone())
                .collect()
        })
    }

    #[test]
    fn each_caller_gets_its_own_rows_and_each_drivers_requests_keep_their_order() {
        let (mut shared, mut dice) = (0, fastrand::Rng::with_seed(1));
        for _ in 0..500 {
            let (mut round, mut wanted) = (Round::new(true), Vec::new());
            for number in 0..dice.i64(0..40) {
                let (mut script, id) = (Script::default(), [dice.u8(..8); 16]);
                script.drivers.push(id);
                match dice.u8(..4) {
                    0 => sql!(script, "SELECT :id, :n", id = &id[..], n = number),
                    1 => sql!(
                        script,
                        "SELECT :id, :n FROM :each",
                        id = &id[..],
                        n = number
                    ),
                    _ => sql!(
                        script,
                        "SELECT :id, -:n FROM :each",
                        "SELECT :id FROM :each",
                        id = &id[..],
                        n = number
                    ),
                }
                wanted.push(Vec::from_iter(echo(&script)));
                round.add(script, (id, wanted.len() - 1));
            }
            let ((whole, groups), mut order) = (round.join(), Vec::new());
            assert_eq!(whole.ends.len(), groups.len());
            let mut results = echo(&whole);
            for group in groups {
                let dealt = group.deal(&mut results);
                assert!(dealt.is_sorted_by(|a, b| a.0.0 < b.0.0));
                shared += dealt.len() - 1;
                for (caller, rows) in dealt {
                    assert_eq!(rows, wanted[caller.1]);
                    order.push(caller);
                }
            }
            order.sort_by_key(|it| it.0);
            assert!(order.is_sorted() && order.len() == wanted.len());
        }
        assert!(shared > 3000, "{shared}");
    }
}
