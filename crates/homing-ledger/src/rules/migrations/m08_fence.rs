//! A backend of the release before reads the format only when it connects. So one that was paused through the
//! finish would take a lease again. These triggers fail that, whereupon it connects anew and is refused.
//!
//! A command of that release would go on too, and look for a split's remnants where they no longer are. Only
//! PostgreSQL is split, and there each later release's session sets `homing.format`.

use super::Migration;

pub(super) const MIGRATION: Migration = Migration {
    number: 8,
    tuning: "
        CREATE FUNCTION fence() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF (SELECT format FROM homing.head) > 1 AND NOT EXISTS (SELECT 1 FROM homing.terms WHERE backend = NEW.backend) THEN
                RAISE 'its migration is finished. Upgrade Homing';
            END IF;
            RETURN NEW;
        END $$;
        CREATE TRIGGER fence BEFORE INSERT ON leases FOR EACH ROW WHEN (NEW.state = 0) EXECUTE FUNCTION fence();
        CREATE FUNCTION fence_commits() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF (SELECT format FROM homing.head) > 1 THEN
                RAISE 'its migration is finished. Upgrade Homing';
            END IF;
            RETURN NULL;
        END $$;
        CREATE TRIGGER fence BEFORE INSERT ON witnesses FOR EACH STATEMENT
        WHEN (coalesce(current_setting('homing.format', true), '') = '' AND current_setting('application_name') LIKE 'homing %')
        EXECUTE FUNCTION fence_commits()",
    sqlite: "
        CREATE TRIGGER fence BEFORE INSERT ON leases
        WHEN NEW.state = 0 AND (SELECT format FROM head) > 1 AND NOT EXISTS (SELECT 1 FROM terms WHERE backend = NEW.backend)
        BEGIN SELECT RAISE(ABORT, 'its migration is finished. Upgrade Homing'); END",
    ..Migration::EMPTY
};
