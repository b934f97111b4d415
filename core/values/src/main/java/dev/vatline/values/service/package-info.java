/** Services as operators and workers see them. The vat that keeps their calls is in the runtime. */
package dev.vatline.values.service;
