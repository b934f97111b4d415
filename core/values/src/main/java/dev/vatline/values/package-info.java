/** Java values as CBOR, and references as proxies. */
package dev.vatline.values;
