/** Times each interface on large inputs. */
package dev.vatline.bench.sizes;
