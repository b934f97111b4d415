/**
 * Loads programs and keeps their turns apart. A deployed jar is checked ({@code BytecodeCheck}, {@code Statics}) and compared
 * with its earlier versions ({@code Upgrade}). Its code is rewritten ({@code Metering}) to call a
 * {@code Meter}, and a {@code Watchdog} stops a turn that is stuck in the JDK. {@code GuardedDelivery} keeps a turn's
 * errors out of the kernel. A jar's libraries are not checked: {@code Confinement} makes their forbidden calls throw.
 */
package dev.vatline.runtime.program;
