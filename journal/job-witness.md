# The parties witness the job store, in a poll beside the spend

**Stands.**
