/**
 * The programs that the audit deploys.
 *
 * <p>Always true here: they are deployed as any user's program is.
 */
package dev.vatline.audit.vats;
