# A turn saved state that no turn could read

**How it showed.** A field with 33,000 dated records, about 2 MB, was saved and confirmed. Every later turn of its object was aborted or parked, and so was a migration.

**Cause.** Reading had the same limit on allocation as a method, garbage included, and parsing a date makes far more garbage than writing it.

**Fix.** A saved value of 64 KiB or more is read on a budget of its own: three times the time, and any garbage while half of the heap stays free. That covers an object's fields with its
migration, a step's arguments, and the first two large rows or results of a turn. Later ones are charged, or a loop could fill the heap. Objects that were stuck read again.
Parsing times by hand was the other option. It moves the threshold, and leaves the same trap for a large map of strings.

**Cost.** Such a turn can hold its kernel for about 1.5 s more for each of those values.

**Tests.** `LargeStateTest`.

Found by: an independent review of cedfcb98, by models.
