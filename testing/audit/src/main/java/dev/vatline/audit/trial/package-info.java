/** What the audit's clients and operators do. */
package dev.vatline.audit.trial;
