# Each reload gives a service another 128 MiB of sockets

**Found by** the independent test of the fix for budgets.

**How it showed.** 160 uploads to a hung service left 40 MiB in the kernel with reloads between them, and 16 MiB with none.

**Cause.** The count of wide connections belonged to the settings, and connections outlive those.

**Fix.** It goes by the service's address, for as long as anything uses that.

**Cost.** Services with one address share their wide connections.

**Test.** `a_reload_gives_a_service_no_more_wide_connections`.
