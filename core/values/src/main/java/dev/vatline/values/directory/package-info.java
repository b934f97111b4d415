/**
 * The directory as its callers see it: what a client or a vat asks of its kernel's host.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>These records are saved and sent by the names of their components, so those names are protocol.
 *   <li>The runtime fills in a request's caller, which can only narrow what a client's grant allows.
 * </ul>
 */
package dev.vatline.values.directory;
