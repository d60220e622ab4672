// What the merges receive: the last merge's missing members and discounted updates, and the catalog.

import {
  createElement, createHeading, createNameList, createStatistic, createTable, createText, updateSection,
} from "./elements.js";
import { formatCount, formatNumber } from "./format.js";

export function renderLastMerge({ versions, missing_members: missingMembers, carried_members: carriedMembers, discounts }) {
  const merge = versions.findLast((version) => version.input_count > 0);
  const columns = [
    ["Discounted update", (discount) => discount.member],
    ["Weight", (discount) => `× ${formatNumber(discount.weight_factor)}`],
    ["Reason", (discount) => discount.message, "wrap"],
  ];
  updateSection(
    "last-merge",
    merge && [
      createHeading(`Last merge: v${merge.version}`, createText(`badge ${merge.status}`, merge.status)),
      createElement(
        "dl",
        {},
        createStatistic("Uploads", formatCount(merge.input_count), `of round ${merge.round}`),
        createStatistic("Missing", formatCount(missingMembers.length), "members without an input"),
        carriedMembers.length > 0 && createStatistic("Carried", formatCount(merge.carried_input_count), "updates of absent members"),
        createStatistic("Discounted", formatCount(discounts.length), "to less than half their weight"),
      ),
      createNameList("Missing", missingMembers, missingMembers.length, Infinity),
      createNameList("Carried", carriedMembers),
      discounts.length > 0 && createTable("Discounted updates", columns, discounts),
    ],
  );
}

export function renderCatalog({ catalog }) {
  if (!catalog) return updateSection("catalog");
  const { class_count: classCount, unpublished_class_count: unpublishedCount, last_class_names: lastNames } = catalog;
  updateSection(
    "catalog",
    createHeading("Catalog"),
    createElement(
      "dl",
      {},
      createStatistic("Classes", formatCount(classCount), lastNames.length ? "with names" : "without names"),
      createStatistic("Not yet published", formatCount(unpublishedCount), "join in a later merge"),
      createStatistic("Retired", formatCount(catalog.retired_class_count), "not predicted by later merges"),
    ),
    createNameList("Not yet published", catalog.first_unpublished_class_names, unpublishedCount) ||
      createNameList(`Last ${formatCount(lastNames.length, "row")}`, lastNames),
    createNameList("Retired", catalog.first_retired_class_names, catalog.retired_class_count),
  );
}
