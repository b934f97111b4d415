/** The Java client. */
package dev.vatline.client;
