/**
 * Calls made with one POST of JSON, alone or in a batch.
 *
 * <ul>
 *   <li>A keyed call is the same call alone and in a batch, and has one outcome at every node.
 *   <li>A failure says {@code NOT_RUN} only if none of its chain's calls ran.
 *   <li>No request waits in its parsed form.
 * </ul>
 */
package dev.vatline.gateway.call;
