/** The Cap'n Web protocol, over a WebSocket or in an HTTP batch. */
package dev.vatline.gateway.capnweb;
