"""What the cases share: processes, networks, fleets and phones."""
