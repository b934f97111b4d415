/** Clients' sessions. Each is a vat whose turns run outside the cluster. */
package dev.vatline.kernel.session;
