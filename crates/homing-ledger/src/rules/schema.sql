-- Times are microseconds since 1970. Names are bytes. A column marked "wide" holds an unsigned number less 2^63.

-- One row, which says what this ledger is.
CREATE TABLE head (
    format BIGINT NOT NULL,
    id BYTEA NOT NULL,
    part BIGINT NOT NULL,
    parts BIGINT NOT NULL,
    state BIGINT NOT NULL DEFAULT 0, -- 0 importing, 1 open, 2 restored
    epoch BIGINT NOT NULL DEFAULT 1,
    age BIGINT NOT NULL DEFAULT 0, -- rises now and then, and bars old keys
    aged_us BIGINT NOT NULL DEFAULT 0,
    label BYTEA NOT NULL,
    label_written BYTEA NOT NULL,
    bucket BYTEA NOT NULL,
    endpoints BYTEA NOT NULL,
    roll BIGINT NOT NULL DEFAULT 0, -- rises with each change to leases
    revision BIGINT NOT NULL DEFAULT 0 -- rises with each change to revocations
);

CREATE TABLE drivers (
    id BYTEA PRIMARY KEY, -- the start of the name's SHA-256
    stored_bytes BIGINT NOT NULL DEFAULT 0,
    day BIGINT NOT NULL DEFAULT 0,
    day_bytes BIGINT NOT NULL DEFAULT 0,
    verdict BIGINT NOT NULL DEFAULT 0 -- passes a decision between one transaction's statements
);

CREATE TABLE photos (
    driver BYTEA NOT NULL,
    delivery BYTEA NOT NULL, -- a named item's is followed by the byte 0xff and its name
    digest BYTEA NOT NULL, -- empty until an imported photo is read
    bytes BIGINT NOT NULL,
    object BYTEA NOT NULL,
    at_us BIGINT NOT NULL,
    erased BIGINT NOT NULL DEFAULT 0,
    extras BYTEA NOT NULL DEFAULT '', -- headers, and a small item's body
    PRIMARY KEY (driver, delivery)
);
CREATE INDEX photos_by_time ON photos (at_us);

-- The starts of slow uploads. Their pieces count in the driver's stored_bytes and day_bytes until they end.
CREATE TABLE drafts (
    driver BYTEA NOT NULL,
    number BIGINT NOT NULL, -- wide
    delivery BYTEA NOT NULL,
    bytes BIGINT NOT NULL,
    at_us BIGINT NOT NULL,
    due_us BIGINT NOT NULL, -- when a sweep takes it
    ended BIGINT NOT NULL DEFAULT 0,
    PRIMARY KEY (driver, number)
);
CREATE INDEX drafts_by_due ON drafts (due_us);

CREATE TABLE pieces (
    driver BYTEA NOT NULL,
    number BIGINT NOT NULL, -- wide
    start BIGINT NOT NULL,
    object BYTEA NOT NULL,
    bytes BIGINT NOT NULL,
    day BIGINT NOT NULL, -- whose quota it took
    PRIMARY KEY (driver, number, start, object)
);

-- Keys that no photo may ever take, by the start of their SHA-256. A row goes once the head's age bars its key.
-- A row whose until_age is a time says when a photo was forgotten.
CREATE TABLE barred (id BYTEA PRIMARY KEY, until_age BIGINT NOT NULL);
CREATE INDEX barred_by_age ON barred (until_age);

-- Events wait here for their numbers, because IDs are committed out of order and with gaps.
CREATE TABLE pending (
    id SERIAL PRIMARY KEY,
    driver BYTEA NOT NULL,
    delivery BYTEA NOT NULL,
    digest BYTEA NOT NULL,
    bytes BIGINT NOT NULL,
    object BYTEA NOT NULL,
    at_us BIGINT NOT NULL,
    backend BIGINT NOT NULL, -- wide
    note BYTEA NOT NULL
);

CREATE TABLE events (
    number BIGINT PRIMARY KEY,
    epoch BIGINT NOT NULL,
    pending_id BIGINT NOT NULL,
    backend_number BIGINT NOT NULL,
    driver BYTEA NOT NULL,
    delivery BYTEA NOT NULL,
    digest BYTEA NOT NULL,
    bytes BIGINT NOT NULL,
    object BYTEA NOT NULL,
    at_us BIGINT NOT NULL,
    backend BIGINT NOT NULL, -- wide
    note BYTEA NOT NULL
);

-- How many events of each backend have been numbered.
CREATE TABLE origins (backend BIGINT PRIMARY KEY, numbered BIGINT NOT NULL);

-- One row. The first three columns are events' numbers, and trimmed <= published <= numbered.
CREATE TABLE relay (
    trimmed BIGINT NOT NULL DEFAULT 0,
    published BIGINT NOT NULL DEFAULT 0,
    numbered BIGINT NOT NULL DEFAULT 0,
    version BIGINT NOT NULL DEFAULT 0,
    note BYTEA NOT NULL
);

CREATE TABLE revocations (
    driver BYTEA PRIMARY KEY,
    sequence BIGINT NOT NULL, -- wide
    until_s BIGINT NOT NULL, -- wide
    revision BIGINT NOT NULL
);
CREATE INDEX revocations_by_revision ON revocations (revision);

-- A row is an update unless its driver has a suffix. Backends of 0.3.0 never read those that do.
--   "marks": a key's highest sequence that was kept or read. The body is its sender, and expires_us is its time plus 2^62.
--   "spans": the slot is a group of senders, and their traces' sequences lie from has_key (wide) to sequence.
--            The body is the sender, if only one of them has traces.
--   "keyed": the slot is a sequence that has a trace.
--   A hash of a sender, sequence and body: a trace, whose slot is that of a key which this update had.
CREATE TABLE kept (
    driver BYTEA NOT NULL, -- as in drivers
    slot BIGINT NOT NULL, -- wide
    sequence BIGINT NOT NULL, -- wide
    has_key BIGINT NOT NULL,
    body BYTEA NOT NULL,
    expires_us BIGINT NOT NULL,
    PRIMARY KEY (driver, slot)
);
CREATE INDEX kept_by_expiry ON kept (expires_us);

CREATE TABLE leases (
    backend BIGINT PRIMARY KEY, -- wide
    name BYTEA NOT NULL,
    state BIGINT NOT NULL, -- 0 held, 1 lapsed, 2 ended by a goodbye
    note BIGINT NOT NULL DEFAULT 0,
    applied BIGINT NOT NULL DEFAULT 0, -- the revision that the backend has
    renewals BIGINT NOT NULL,
    joined BIGINT NOT NULL, -- the roll's version when it last joined
    changed BIGINT NOT NULL DEFAULT 0, -- the roll's version at its last change, other than a renewal
    owes_events BIGINT NOT NULL, -- 1 if its end is still to be announced
    at_us BIGINT NOT NULL -- its last renewal, or when it ended
);

-- How many commits each process has made that must not be lost.
CREATE TABLE witnesses (process BIGINT PRIMARY KEY, commits BIGINT NOT NULL);
