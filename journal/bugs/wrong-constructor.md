# A blueprint's argument reached the wrong constructor

**How it showed.** With constructors for `long` cents and `BigDecimal` euros, `500L` made 50,000 cents.

**Cause.** The first constructor that could read the arguments was taken, in alphabetical order.

**Fix.** If several can, the one is taken whose arguments would be written as the very same bytes. If that leaves none or several, the vat is not made.

**Cost.** Overloads that a message cannot tell apart, such as `int` and `long`, are refused.

**Tests.** `SilentChangesTest.aBlueprintsArgumentsReachTheConstructorOfTheirKindOrNone`.

Found by: an independent review of cedfcb98, by models.
