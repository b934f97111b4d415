/** Crowds of vats that are each light, and the calls of a neighbour beside them. Every call and timer is counted. */
package dev.vatline.bench.crowd;
