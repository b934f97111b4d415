/** Versions of two programs, for upgrades and rollbacks that change data. */
package dev.vatline.audit.versions;
