/**
 * Java values as CBOR, and references as proxies.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>What is written follows from the objects themselves. Only reading needs declared types.
 *   <li>A value that cannot be written or read is a {@link dev.vatline.values.ValueException}.
 *   <li>A value's references are listed beside its bytes, so the kernel never parses them.
 * </ul>
 */
package dev.vatline.values;
