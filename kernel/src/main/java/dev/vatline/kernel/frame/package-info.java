/** What one kernel says to another: calls, answers and the notices that keep the books. */
package dev.vatline.kernel.frame;
