//! Arrivals and departures that NATS is slow to take. Their backend deposits copies here, which
//! another publishes if its lease ends first.

use crate::script::{Operation, Results, Script, sql, wide};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deposit {
    pub backend: u64,
    /// Gives the order of one backend's deposits.
    pub number: u64,
    /// The event's word in its subject.
    pub kind: String,
    pub body: Vec<u8>,
}

/// It is safe to repeat.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChangeDeposits {
    pub add: Vec<Deposit>,
    /// Those that NATS now has, by backend and number.
    pub remove: Vec<(u64, u64)>,
}

impl Operation for ChangeDeposits {
    type Output = ();

    fn write(&self, script: &mut Script) {
        script.ignores_parts = true;
        for &(backend, number) in &self.remove {
            sql!(
                script,
                "DELETE FROM deposits WHERE backend = :backend AND number = :number",
                backend = wide(backend),
                number = number,
            );
        }
        for it in &self.add {
            sql!(
                script,
                "INSERT INTO deposits (backend, number, kind, body) VALUES (:backend, :number, :kind, :body)
                 ON CONFLICT DO NOTHING",
                backend = wide(it.backend),
                number = it.number,
                kind = &it.kind,
                body = &it.body[..],
            );
        }
    }

    fn read(&self, _: &mut Results) {}
}

/// Reads what the backends whose leases have ended have left.
#[derive(Clone, Copy, Debug)]
pub struct ReadAbandoned {
    pub limit: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Abandoned {
    /// Each such backend that has any deposit.
    pub backends: Vec<u64>,
    /// The first of those deposits, with each backend's in order.
    pub deposits: Vec<Deposit>,
}

impl Operation for ReadAbandoned {
    type Output = Abandoned;

    fn write(&self, script: &mut Script) {
        script.ignores_parts = true;
        sql!(
            script,
            "SELECT backend FROM leases
             WHERE state <> 0 AND EXISTS (SELECT 1 FROM deposits WHERE deposits.backend = leases.backend)",
            // One backend at a time lets the key give the order, however many rows the living ones have.
            "SELECT backend, number, kind, body FROM deposits
             WHERE backend = (SELECT min(backend) FROM leases
                              WHERE state <> 0 AND EXISTS (SELECT 1 FROM deposits d WHERE d.backend = leases.backend))
             ORDER BY number LIMIT :limit",
            limit = self.limit,
        );
    }

    fn read(&self, results: &mut Results) -> Abandoned {
        Abandoned {
            backends: results.rows().map(|mut row| row.wide()).collect(),
            deposits: Vec::from_iter(results.rows().map(|mut row| Deposit {
                backend: row.wide(),
                number: row.count(),
                kind: row.text(),
                body: row.bytes(),
            })),
        }
    }
}
