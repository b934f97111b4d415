/** What a client and a node say to each other around a session: the greeting, and the cluster's map. */
package dev.vatline.platform.wire;
