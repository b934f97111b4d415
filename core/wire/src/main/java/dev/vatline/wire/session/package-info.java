/** What a client and the kernel that has its session say to each other. */
package dev.vatline.wire.session;
