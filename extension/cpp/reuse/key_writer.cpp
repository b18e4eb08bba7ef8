#include "reuse/key_writer.hpp"

#include "common/thread_values.hpp"
#include "duckdb/main/client_config.hpp"
#include "duckdb/main/settings.hpp"

namespace pailfs {
namespace {

// Writes each value as it is in memory, with enough structure that different objects give different bytes.
class KeySerializer : public Serializer {
public:
	explicit KeySerializer(MemoryStream &stream) : stream(stream) {
		options = GetLatestSerialization();
	}

	void OnPropertyBegin(const field_id_t field_id, const char *) override {
		Write(field_id);
	}
	void OnPropertyEnd() override {
	}
	void OnOptionalPropertyBegin(const field_id_t field_id, const char *tag, bool is_present) override {
		is_location = is_present && std::string_view(tag).rfind("query_location", 0) == 0;
		if (is_present) {
			Write(field_id);
		}
	}
	void OnOptionalPropertyEnd(bool) override {
		is_location = false;
	}
	void OnObjectBegin() override {
	}
	void OnObjectEnd() override {
		Write(MESSAGE_TERMINATOR_FIELD_ID);
	}
	void OnListBegin(idx_t count) override {
		Write(NumericCast<uint32_t>(count));
	}
	void OnListEnd() override {
	}
	void OnNullableBegin(bool is_present) override {
		Write(is_present);
	}
	void OnNullableEnd() override {
	}
	void WriteNull() override {
	}
#define PAILFS_WRITE_VALUE(TYPE)                                                                                       \
	void WriteValue(TYPE value) override {                                                                             \
		Write(value);                                                                                                  \
	}
	PAILFS_WRITE_VALUE(char)
	PAILFS_WRITE_VALUE(bool)
	PAILFS_WRITE_VALUE(uint8_t)
	PAILFS_WRITE_VALUE(int8_t)
	PAILFS_WRITE_VALUE(uint16_t)
	PAILFS_WRITE_VALUE(int16_t)
	PAILFS_WRITE_VALUE(uint32_t)
	PAILFS_WRITE_VALUE(int32_t)
	PAILFS_WRITE_VALUE(uint64_t)
	PAILFS_WRITE_VALUE(int64_t)
	PAILFS_WRITE_VALUE(hugeint_t)
	PAILFS_WRITE_VALUE(uhugeint_t)
	PAILFS_WRITE_VALUE(float)
	PAILFS_WRITE_VALUE(double)
#undef PAILFS_WRITE_VALUE
	void WriteValue(const string_t value) override {
		WriteDataPtr(const_data_ptr_cast(value.GetData()), value.GetSize());
	}
	void WriteValue(const string &value) override {
		WriteDataPtr(const_data_ptr_cast(value.data()), value.size());
	}
	void WriteValue(const char *value) override {
		WriteDataPtr(const_data_ptr_cast(value), strlen(value));
	}
	void WriteDataPtr(const_data_ptr_t data, idx_t size) override {
		OnListBegin(size);
		stream.WriteData(data, size);
	}

private:
	template <class VALUE>
	void Write(VALUE value) {
		if (!is_location) {
			stream.WriteData(const_data_ptr_cast(&value), sizeof(value));
		}
	}

	MemoryStream &stream;
	bool is_location = false;
};

// What a thread has derived from one version of an instance's global settings.
struct GlobalSettings {
	hugeint_t instance_id = 0;
	idx_t version = 0;
	// An extension's setting has an index that depends on the order of loading.
	std::map<idx_t, string> extension_names;
	ReuseKey digest {};
};

// `find_value` returns whether the setting at an index is set.
template <class FUNCTION>
void WriteValues(KeyWriter &key, const std::map<idx_t, string> &extension_names, FUNCTION find_value) {
	Value value;
	for (idx_t index = 0; index < GeneratedSettingInfo::MaxSettingIndex + extension_names.size(); index++) {
		if (index == MaxExecutionTimeSetting::SettingIndex || !find_value(index, value)) {
			continue;
		}
		auto entry = extension_names.find(index);
		auto name = entry == extension_names.end() ? to_string(index) : entry->second;
		if (!StringUtil::StartsWith(name, "pailfs_")) {
			key.WriteText(name);
			key.WriteObject(value);
		}
	}
	key.WriteText("");
}

const GlobalSettings &GetGlobalSettings(DBConfig &config) {
	auto &cached = GetThreadValue<GlobalSettings, GlobalSettings>();
	auto &current = config.user_settings.GetSettings();
	if (cached.instance_id == current.uuid && cached.version == current.version) {
		return cached;
	}
	GlobalSettings derived {current.uuid, current.version};
	std::map<string, Value> defaults;
	for (auto &[name, option] : config.GetExtensionSettings()) {
		derived.extension_names[option.setting_index.GetIndex()] = name.GetIdentifierName();
		defaults[name.GetIdentifierName()] = option.default_value;
	}
	KeyWriter key;
	key.WriteText(DuckDB::SourceID());
	WriteValues(key, derived.extension_names,
	            [&](idx_t index, Value &value) { return current.settings.TryGetSetting(index, value); });
	// The default of TimeZone is that of the process.
	for (auto &[name, value] : defaults) {
		key.WriteText(name);
		key.WriteObject(value);
	}
	derived.digest = key.ComputeKey();
	return cached = std::move(derived);
}

} // namespace

const SerializationOptions &GetLatestSerialization() {
	static const auto options = [] {
		SerializationOptions latest;
		latest.storage_compatibility = StorageCompatibility::Latest();
		return latest;
	}();
	return options;
}

void KeyWriter::WriteText(const string &text) {
	WriteNumber(text.size());
	stream.WriteData(const_data_ptr_cast(text.data()), text.size());
}

void KeyWriter::WriteSerialized(const std::function<void(Serializer &)> &serialize) {
	KeySerializer serializer(stream);
	serialize(serializer);
	serializer.OnObjectEnd();
}

void KeyWriter::WriteSettings(ClientContext &context) {
	auto &config = DBConfig::GetConfig(context);
	auto &client = ClientConfig::GetConfig(context);
	auto &global = GetGlobalSettings(config);
	WriteKey(global.digest);
	WriteValues(*this, global.extension_names, [&](idx_t index, Value &value) {
		return client.user_settings.IsSet(index) &&
		       client.user_settings.TryGetSetting(config.user_settings, index, value);
	});
	// These are not among the generic settings.
	WriteText(DisabledOptimizersSetting::GetSetting(context).ToString());
	WriteNumber(config.options.maximum_threads);
	WriteNumber(static_cast<uint64_t>(config.options.debug_order_verification));
	WriteNumber(client.verify_parallelism);
	WriteText(client.current_dialect.value_or(""));
	WriteText(StringUtil::Join(client.active_grammar_extensions, ","));
}

ReuseKey KeyWriter::ComputeKey() const {
	return compute_reuse_key({stream.GetData(), stream.GetPosition()});
}

} // namespace pailfs
