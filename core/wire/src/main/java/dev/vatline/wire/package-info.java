/** What a turn or a client does, and what comes of it. These are sent and also stored. */
package dev.vatline.wire;
