/** The client sessions that carry web callers' requests. */
package dev.vatline.gateway.session;
