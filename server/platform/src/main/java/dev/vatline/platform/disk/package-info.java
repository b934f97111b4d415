/** Files, as a narrow interface and its real form. */
package dev.vatline.platform.disk;
