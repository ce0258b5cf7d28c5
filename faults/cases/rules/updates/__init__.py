"""An update has one identity, whatever its retry's headers, and a kept one leaves the ledger only when it is read, replaced or expired."""
