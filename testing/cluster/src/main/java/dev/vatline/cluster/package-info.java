/** A cluster of real processes on one machine. */
package dev.vatline.cluster;
