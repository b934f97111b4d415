/**
 * The real loops and connections.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A connection belongs to one loop. Other threads touch only its writer's queue and its volatile fields.
 *   <li>Connections that have proved nothing yet are bounded in number and in time.
 * </ul>
 */
package dev.vatline.platform.netty;
