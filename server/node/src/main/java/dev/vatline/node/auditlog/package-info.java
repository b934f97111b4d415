/** Writes the audit log of operators' changes. An entry is in the replicated group that makes its change, in the same commit. */
package dev.vatline.node.auditlog;
