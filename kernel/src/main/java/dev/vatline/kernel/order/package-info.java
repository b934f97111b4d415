/** The ordering protocol: references, promises, splices and counts. It knows nothing of turns or sessions. */
package dev.vatline.kernel.order;
