"""A session keeps to the fleet that holds it, and no lookup or dead address hides one that works."""
