/**
 * Versions of two programs, for upgrades and rollbacks that change data.
 *
 * <p>Always true here: each version is a class of its own, so one build has them all.
 */
package dev.vatline.audit.versions;
