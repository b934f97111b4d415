/** Times other vats' calls beside one that takes too much. */
package dev.vatline.bench.hog;
