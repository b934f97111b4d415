/** Meters, traces and their export. */
package dev.vatline.node.telemetry;
