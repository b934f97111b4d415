/** Times ten-hop chains against their floor, alone or under the peak load. */
package dev.vatline.bench.chain;
