/**
 * What a node's web port serves.
 *
 * <p>Always true here: nothing here touches a kernel. A request reaches the cluster as a client's or an operator's does.
 */
package dev.vatline.gateway;
