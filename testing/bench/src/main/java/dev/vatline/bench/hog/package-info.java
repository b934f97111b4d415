/**
 * Times other vats' calls beside one that takes too much.
 *
 * <p>Always true here: a run fails if a node dies.
 */
package dev.vatline.bench.hog;
