/**
 * Bytes, rows, names and limits: what every other module needs.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>Nothing here depends on another module.
 *   <li>Any fault in bytes that are decoded is a {@link dev.vatline.base.MalformedException}, and no length makes a decoder
 *       allocate more than a small multiple of its input.
 *   <li>Input past one of the {@link dev.vatline.base.Limits} is refused, and changes nothing.
 * </ul>
 */
package dev.vatline.base;
