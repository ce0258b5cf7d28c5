"""All that a peer can make a node hold or do is charged to that peer first."""
