-- Narrows a copy of a ledger's part to one part of a wider split. docs/ledger.md has the procedure.
--
--   psql URL -v ON_ERROR_STOP=1 -v part=2 -v parts=4 -f split-ledger.sql
--
-- Parts count from 1. Part P of N is the source of parts P, P + N, P + 2N and so on. It is safe to repeat.
-- It needs the tables that `homing photos migrate` adds.
BEGIN;
SET LOCAL search_path = homing;

CREATE TEMP TABLE split ON COMMIT DROP AS
    SELECT :part - 1 AS part, :parts AS parts, head.part AS old_part, head.parts AS old_parts FROM head;
ALTER TABLE split ADD CONSTRAINT this_database_is_a_source_of_that_part
    CHECK (parts % old_parts = 0 AND part % old_parts = old_part AND part BETWEEN 0 AND parts - 1);

CREATE FUNCTION pg_temp.slot(hash BYTEA) RETURNS BIGINT LANGUAGE sql IMMUTABLE
    AS 'SELECT (get_byte(hash, 0) * 256 + get_byte(hash, 1))::bigint';

-- A numbered event whose receipt leaves keeps its headers and body here, or a row that says that it has none.
-- A row of photos whose time is negative is the release before's form of that.
CREATE TEMP TABLE leaving ON COMMIT DROP AS
    SELECT events.driver, events.delivery, events.at_us, coalesce(photos.object, events.object) AS object,
           coalesce(nullif(extras, '\x00'), '') AS extras,
           (extras <> '\x00' AND (SELECT format FROM head) = 1) IS TRUE AS is_old
    FROM split, events LEFT JOIN photos ON photos.driver = events.driver AND photos.delivery = events.delivery
        AND greatest(photos.at_us, -1 - photos.at_us) = events.at_us
    WHERE part = old_part AND pg_temp.slot(sha256(events.driver)) % parts <> part
    AND CASE WHEN photos.driver IS NOT NULL THEN extras <> '\x00' OR erased = 1
        ELSE pg_temp.slot(sha256(events.driver)) % old_parts = old_part
            AND NOT EXISTS (SELECT 1 FROM photos WHERE driver = events.driver AND delivery = events.delivery AND object = events.object) END;

DELETE FROM drivers USING split WHERE pg_temp.slot(id) % parts <> part;
DELETE FROM kept USING split WHERE pg_temp.slot(driver) % parts <> part;
DELETE FROM key_marks USING split WHERE pg_temp.slot(driver) % parts <> part;
DELETE FROM photos USING split WHERE pg_temp.slot(sha256(driver)) % parts <> part;
INSERT INTO photos SELECT driver, delivery, '', 0, object, -1 - at_us, 1, extras FROM leaving WHERE is_old ON CONFLICT DO NOTHING;
INSERT INTO remnants SELECT driver, delivery, at_us, object, extras FROM leaving WHERE NOT is_old ON CONFLICT DO NOTHING;
DELETE FROM drafts USING split WHERE pg_temp.slot(sha256(driver)) % parts <> part;
DELETE FROM pieces USING split WHERE pg_temp.slot(sha256(driver)) % parts <> part;
DELETE FROM pending USING split WHERE pg_temp.slot(sha256(driver)) % parts <> part;

-- Events that have their numbers stay with the part that gave them.
DELETE FROM events USING split WHERE part <> old_part;
DELETE FROM remnants USING split WHERE part <> old_part;
DELETE FROM origins USING split WHERE part <> old_part;
UPDATE relay SET trimmed = 0, published = 0, numbered = 0, note = '' FROM split WHERE part <> old_part;

-- The first part records how many commits each later one must have. So a copy that lacks any, such as a deletion
-- that ran after it was made, is refused as a restore is.
UPDATE head SET label_written = convert_to(jsonb_set(record, '{commits}', (
        SELECT jsonb_agg(CASE WHEN later % old_parts = 0 THEN (SELECT coalesce(sum(commits), 0) FROM witnesses)
                              ELSE coalesce((record -> 'commits' ->> (later % old_parts - 1)::int)::bigint, 0) END ORDER BY later)
        FROM generate_series(1, split.parts - 1) AS later))::text, 'UTF8')
    FROM split, (SELECT convert_from(label_written, 'UTF8')::jsonb AS record FROM head WHERE label <> '' AND label_written <> '' OFFSET 0) AS labelled
    WHERE split.part = 0 AND split.parts > old_parts;

UPDATE head SET part = split.part, parts = split.parts FROM split;
ANALYZE remnants;
COMMIT;
