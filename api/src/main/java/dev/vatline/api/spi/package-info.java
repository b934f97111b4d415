/** What the API needs from the runtime. Programs do not use it. */
package dev.vatline.api.spi;
