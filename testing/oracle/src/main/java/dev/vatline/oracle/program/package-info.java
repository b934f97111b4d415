/** Random programs, which report to the oracle all that they do. */
package dev.vatline.oracle.program;
