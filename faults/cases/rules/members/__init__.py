"""Evidence counts only for the worker and the link that it is about, and a relayed worker is a full member."""
