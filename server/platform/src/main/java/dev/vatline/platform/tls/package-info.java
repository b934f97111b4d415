/** Certificates, their authority and TLS. */
package dev.vatline.platform.tls;
