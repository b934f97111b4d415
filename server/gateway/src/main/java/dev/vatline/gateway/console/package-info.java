/** The console, metrics and probes. */
package dev.vatline.gateway.console;
