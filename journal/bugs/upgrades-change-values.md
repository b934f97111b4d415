# An upgrade skipped a nested migration, rounded saved values or left a new field at zero

**How it showed.** A record that wrapped an `Amount` got it unconverted. A constructor that rounded a list in place, or a conversion that rounded, turned 1.239 into 1.23 on a mere read. A new field that an ancestor's constructor or another class sets was 0 in old objects.

**Cause.** A migration's parameter was read as bare fields. The check of a constructor compared a list with itself, and conversions had none. The analysis of constructors saw one class at a time.

**Fix.** The parameter is read as a value. A record's collections are compared with a snapshot, and a conversion must save again what it read. The upgrade check follows construction through all of the program's classes.

**Cost.** Reading or saving a record copies its collections' contents once, and reading a converted value converts it back once.

**Tests.** `SilentChangesTest`.

Found by: an independent review of cedfcb98, by models.
