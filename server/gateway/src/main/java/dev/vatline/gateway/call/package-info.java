/** Calls made with one POST of JSON. */
package dev.vatline.gateway.call;
