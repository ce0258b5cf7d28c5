"""A check excuses only what the promise's own words excuse."""
