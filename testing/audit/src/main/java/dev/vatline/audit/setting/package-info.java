/** Each kind of cluster that the audit runs, with its faults and its trials. */
package dev.vatline.audit.setting;
