"""A receipt rests on proof from after its write, and never on an earlier look."""
