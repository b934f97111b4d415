/** A replica's rows, in memory and in checkpoints. */
package dev.vatline.log.store;
