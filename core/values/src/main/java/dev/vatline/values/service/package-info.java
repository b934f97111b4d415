/**
 * Services as operators and workers see them. The vat that keeps their calls is in the runtime.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>These records are saved and sent by the names of their components, so those names are protocol.
 *   <li>A message that is not a caller's has a name that no Java method has, so no program can be sent one by mistake.
 * </ul>
 */
package dev.vatline.values.service;
