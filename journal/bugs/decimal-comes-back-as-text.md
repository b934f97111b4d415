# A decimal that JavaScript sends back as plain data is text

Found by: an independent test of the clients and the web port.

**How it shows.** A vat returns 12.50 in an `Object`. JavaScript gets `"12.50"`, sends it back, and the vat now has a string.

**Cause.** JavaScript has no decimals, and Cap'n Web has no type for one. So a decimal whose digits or scale a number would lose is a string, as [the manual](../../docs/develop/javascript.md) promises.

**Why it is open.** Take a vat that returns `[12.50, "12.50"]`. One caller sends back the first item, and another the second. The gateway gets the same bytes from both, and each needs another type.

| Option | Why not |
|---|---|
| Send a number | It loses the scale, and the digits of a long decimal. |
| Send a wrapper object | The gateway has no types, so every `BigDecimal` would change, for callers who follow the manual. |
| Read text that looks like a decimal as one | It would turn real text into numbers. |

A parameter of the type `BigDecimal` reads the string rightly.

**Test.** `GatewayIT.aDecimalInPlainData*` (since renamed or removed) is expected to fail.
