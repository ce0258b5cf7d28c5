"""The whole depot through its faults, with every answer, ping and receipt checked, and each part's cores counted.

It needs root, $HOMING with `dispatch-bench` beside it, nginx, and what `rig/install` fetches. On one machine:

    rig/run bench/depot/run.py --phones N [--fault FAULT] [--heedless]

With `--fault` it makes that one fault, ends once the depot is back, and says how long that took. Choose the phones so
that the steady period takes four fifths of the cores. Without it, four faults follow each other.

On several, whose clocks agree, run this on each, in an empty folder and with the repository in $PYTHONPATH:

    python3 bench/depot/run.py --fleet A,B,... --nats C,D,E --ledger F,G,H --judge J --phones 2000000

The judge's says when to cut the ledger's power and when to cut off a zone, and in the end prints the figures.
The fleet's secrets pass between the machines in the clear, so use a network of your own.
"""

import layout
import machine

options = layout.parser(__doc__)
args = options.parse_args()
if all(named := (args.fleet, args.nats, args.ledger, args.judge)):
    raise SystemExit(machine.play(layout.read(args)))
if any(named):
    options.error("name the machines of all four kinds, or of none")

import namespaces

namespaces.play(layout.read(args), args.logs, args.control)
