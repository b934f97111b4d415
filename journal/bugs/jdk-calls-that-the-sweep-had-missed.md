# Some JDK calls escaped a turn's limits

Found by: the [sweep](../design/isolation.md#the-watchdog) of the JDK's methods, once it covered most of those that it had skipped.

**How it showed.** `new StringWriter(2_000_000_000)` filled the heap at once. So did a size given to `BufferedReader`, `SecureRandom.getSeed` or `OutputStreamWriter.write`, and a negative offset given to `ByteArrayInputStream`.
Signing with a 16,384-bit RSA key and a long exponent ran for 7 to 17 s, and could not be stopped.

**Cause.** The sweep had no operands for 1,793 methods. These classes had no forecasts, and RSA's frames were not among the places where a turn may be stopped.

**Fix.** Those calls are forecast, as are `ByteArrayOutputStream` and `generateSeed`. RSA's arithmetic may be stopped anywhere outside its cache. The sweep takes the JDK's constants, and the results of earlier calls, as operands.
It covers 6,897 methods, counting `Object`'s once, and lacks operands for 156. Most of those are getters of keys and certificates. It still covers only `java.base`.

**Not settled.** In one run of three on overloaded cores, a collector that was composed with itself 60 times filled a heap of 256 MiB before the watchdog stopped it. That is the race that the watchdog has always had.

**Tests.** `CostlyCallTest`, `SafePlacesTest`.
