"""Records what phones and a dispatcher send and get while a whole site fails, and checks the record."""
