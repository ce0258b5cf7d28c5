"""A fault stops only what needs the faulty thing."""
