"""The sites, clients and services that the cases of several rules share."""
