/**
 * Loads programs and keeps their turns apart. A deployed jar is checked ({@code BytecodeCheck}, {@code Statics}) and compared
 * with its earlier versions ({@code Upgrade}). Its code is rewritten ({@code Metering}) to call a
 * {@code Meter}, and a {@code Watchdog} stops a turn that is stuck in the JDK. {@code GuardedDelivery} keeps a turn's
 * errors out of the kernel. A jar's libraries are not checked: {@code Confinement} makes their forbidden calls throw.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A program that is not trusted sees only the JDK, the API, SLF4J and its own jar.
 *   <li>Once a turn has passed a limit, every later call of its meter throws, so catching the error gains it nothing.
 *   <li>A read of the kernel's rows is never left half done by a program's error.
 * </ul>
 */
package dev.vatline.runtime.program;
