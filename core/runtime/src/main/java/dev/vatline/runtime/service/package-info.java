/** The built-in program of a service's vat, which keeps calls until a worker outside the cluster has answered them. */
package dev.vatline.runtime.service;
