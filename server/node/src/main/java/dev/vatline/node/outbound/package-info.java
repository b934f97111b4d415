/**
 * HTTP as a node speaks it to the outside, for services and spans. Nothing here sends a request twice by itself.
 *
 * <p>Always true here: no redirect is followed.
 */
package dev.vatline.node.outbound;
