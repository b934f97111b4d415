/** The record of what clients sent and got, and the checks of it against each promise. */
package dev.vatline.audit.check;
