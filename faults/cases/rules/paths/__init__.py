"""The times of P8, P12 and `docs/bridges.md` hold under their stated conditions."""
