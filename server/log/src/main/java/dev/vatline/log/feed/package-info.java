/** When a leader sends each follower its entries, and the snapshots for followers that need more than the log has. */
package dev.vatline.log.feed;
