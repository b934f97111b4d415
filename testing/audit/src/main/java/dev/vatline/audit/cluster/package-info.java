/** The audit's own cluster of real processes, and its faults. */
package dev.vatline.audit.cluster;
