//! A split leaves numbered events in the part that numbered them, though their drivers' receipts may move.

use futures_util::future::try_join_all;
use homing_ledger::{Error, Event, EventPage, Get, Part, ReadEvents};

use super::mark::Mark;
use super::{PAGE, PAGE_BYTES, Parts};

const AT_ONCE: usize = 250;

fn home(ledger: &impl Parts, event: &Event) -> usize {
    Part::of_driver(&event.driver, ledger.parts()).index
}

/// Gives events whose receipts have left this part their headers and bodies.
pub async fn complete(ledger: &impl Parts, part: usize, events: &mut [Event]) -> Result<(), Error> {
    for events in events.chunks_mut(AT_ONCE) {
        let mut reads = Vec::new();
        for event in events {
            if event.extras.is_none() && home(ledger, event) != part {
                reads.push(read_extras(ledger, event));
            }
        }
        try_join_all(reads).await?;
    }
    Ok(())
}

async fn read_extras(ledger: &impl Parts, event: &mut Event) -> Result<(), Error> {
    let (driver, item) = (event.driver.clone(), event.item.clone());
    let row = ledger
        .run_on(home(ledger, event), &Get { driver, item })
        .await?;
    event.extras = row
        .filter(|it| it.at_us == event.at_us || (it.key == event.key && it.digest == event.digest))
        .and_then(|it| it.extras);
    Ok(())
}

/// Whether a part that this one may have been split from has yet to publish an event of one of its drivers.
pub async fn must_wait(ledger: &impl Parts, part: usize) -> Result<bool, Error> {
    for earlier_parts in 1..=part {
        if !ledger.parts().is_multiple_of(earlier_parts) {
            continue;
        }
        let mut read = ReadEvents { after: 0, limit: 0 };
        loop {
            let page = ledger
                .run_on(part % earlier_parts, &read.within(PAGE_BYTES))
                .await?;
            let is_last = read.limit > 0 && !page.has_more();
            let EventPage { events, cursor } = page;
            let mark = Mark::of(&cursor);
            if events
                .iter()
                .any(|it| !mark.is_published(it.number) && home(ledger, it) == part)
            {
                return Ok(true);
            } else if is_last {
                break;
            }
            read.after = mark.skip_published(events.last().map_or(0, |it| it.number));
            read.limit = PAGE;
        }
    }
    Ok(false)
}
