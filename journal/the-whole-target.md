# The whole target

## The question

Does `pelican.toml` keep its promises with all its photos and default settings? Earlier runs had either two million phones with an eighth of the photos
and direct return, or 600,000 phones. One 32-core machine carries only the slice, and the slice cannot show what grows with pairs of nodes.

Each machine's link carries about 1 Gbit or 170,000 packets a second, so the 17 Gbit/s need about 80 balancers. A rehearsal with the slice on an eighth of the machines
sizes the rest.
