/**
 * Files, as a narrow interface and its real form.
 *
 * <p>Always true here: every method blocks. A file's bytes survive a loss of power once the file is synced, and its name once
 * the folder is.
 */
package dev.vatline.platform.disk;
