/** The programs that the audit deploys. */
package dev.vatline.audit.vats;
