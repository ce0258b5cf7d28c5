"""Each story has a fleet, a cast of phones and a series of faults of its own."""

from . import (
    amnesia,
    crowd,
    deaths,
    depot,
    detours,
    faults,
    keys,
    overload,
    partitions,
    races,
    recoveries,
    stores,
    upgrade,
    uploads,
    waits,
)

STORIES = {
    "faults": faults.STORY,
    "partitions": partitions.STORY,
    "recoveries": recoveries.STORY,
    "uploads": uploads.STORY,
    "deaths": deaths.STORY,
    "amnesia": amnesia.STORY,
    "keys": keys.STORY,
    "races": races.STORY,
    "crowd": crowd.STORY,
    "waits": waits.STORY,
    "upgrade": upgrade.STORY,
    "depot": depot.STORY,
    "stores": stores.STORY,
    "detours": detours.STORY,
    "overload": overload.STORY,
}
