/**
 * The objects that each kernel has for itself: the directory, deployed programs and the making of vats.
 *
 * <p>Each of a host's tables belongs to one job, such as {@link dev.vatline.runtime.host.DirectoryJob}, and no two have the same name.
 * A host has no other saved state. A client reaches only the methods of its front desk.
 */
package dev.vatline.runtime.host;
