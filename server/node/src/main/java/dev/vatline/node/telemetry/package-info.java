/**
 * Meters, traces and their export.
 *
 * <p>Always true here:
 *
 * <ul>
 *   <li>A slow or dead collector costs only spans.
 *   <li>A loop's counts outlast its leaderships, so they never go back.
 * </ul>
 */
package dev.vatline.node.telemetry;
